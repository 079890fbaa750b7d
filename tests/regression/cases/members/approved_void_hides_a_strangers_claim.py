"""The board voids a link that has gone astray, and is told that this is done, although a stranger has the
account.

Ada's link has gone to the wrong address. Ann proposes `void`, which finds the account unclaimed. Before Bob
gets to it, the stranger claims. `proposals` shows no obstacle, and Bob's `approve` says "done". So the board
takes the link for stopped, and pays the next dividend, which the stranger takes. Had Bob run `void` itself,
as --control does, he would have read "claimed already", and the board could have given Ada a new account
first.

Promise: docs/tasks/treasurer.md, "If a link has gone to the wrong person, stop it with `treasury void`", and
officers approve "with `approve`, or by running the same command".

Cause: only `accounts::void` (crates/cli/src/commands/treasury/accounts.rs) looks for claims afterwards.
`motions::approve` and `motions::list` do not, and the ledger carries out a void of a claimed account as a
success.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, account = coop.net, coop.account(1001)
link = coop.invite(1001)["links"][0]["link"]
(ann, _), (bob, _) = net.board(coop.at, 2, 2)
stranger, _ = coop.new_key("stranger.json")

proposed = coop.do("void", 1001, key=ann)
assert proposed["claimed_already"] == []
claim = net.run("claim", link, key=stranger)
listed = coop.run("proposals")
done = coop.run("void", 1001, key=bob) if CONTROL else coop.run("approve", proposed["proposal"], key=bob)
if done.returncode or "claimed" in listed.stdout + done.stdout + done.stderr:
    for officer in (ann, bob):
        coop.do("rekey", 1001, "new", key=officer)
for officer in (ann, bob):
    coop.do("dividend", 900, "--id", "d27", key=officer)
net.run("transfer", someone("stranger"), 300, "--account", account, key=stranger)
say("the stranger has", coop.coins(someone("stranger")), "coins")
verdict(
    coop.coins(someone("stranger")),
    "the void was called done, and the stranger got the dividend",
    "the board was told",
)
