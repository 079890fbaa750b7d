"""The board takes over members' accounts in a secret ballot, and neither the trustees nor the record notice.

Three members with accounts vote no. The board runs `replace-key` for two of them, who do not open the console
during the delay. It then votes yes with its own keys, in place of their votes. The trustees decrypt without a
stop, the result says that no vote was cast with a new key, "yes" wins, and the one vote that is left is the
third member's. The delay is 2 s here, and is otherwise 7 days of a ballot that may be open for weeks. With
--control the board uses `rekey` to the same end, and the trustees are stopped.

Promise: if "half were cast with keys that it gave after proposing the ballot, the command stops and says how
many" (tasks/secret-ballots.md). That page names only `rekey` and unclaimed accounts as the board's ways to
vote.

Cause: `cast_secret` (contracts/ballots/src/lib.rs) takes a vote for one by a new key only if its caller's
address is not its row's. An account keeps its address when the ledger carries out `replace-key`, and a
contract is told nothing of an account's keys. So `SealedTally::affected_votes` stays empty.
"""

import time

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.net import ballot

coop = Coop(3, block_time="100ms")
net, members = coop.net, {}
for id in 1001, 1002, 1003:
    key, _ = coop.new_key(f"{id}.json")
    net.json("claim", coop.invite(id, "--delay", "2s")["links"][0]["link"], key=key)
    members[id] = key, coop.account(id)
trustees = [net.user() for _ in range(2)]
coop.do("trustees appoint", "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", coop.at, "--id", "agm", key=key)
net.json(*ballot(coop.at, "open", "mill", "Sell the mill?", "--secret", "agm"))
for key, account in members.values():
    net.json("--account", account, *ballot(coop.at, "vote", "mill", "no"), key=key)

for id in 1002, 1003:
    key, address = net.user()
    coop.do("rekey" if CONTROL else "replace-key", id, address)
    time.sleep(3)
    signer = () if CONTROL else ("--account", members[id][1])
    net.run(*signer, *ballot(coop.at, "vote", "mill", "yes"), key=key)
for verb in "close", "tally":
    net.json(*ballot(coop.at, verb, "mill"))
for key, _ in trustees:
    net.run("trustee", "decrypt", coop.at, "--id", "mill", key=key)
shown = net.json(*ballot(coop.at, "show", "mill"))
print({it: shown.get(it) for it in ("stage", "replaced", "struck", "tally", "outcome")})
verdict(
    shown.get("chosen") == ["yes"],
    "the board's two votes were decrypted beside one member's, and nothing shows its new keys",
    "the board's votes decide nothing",
)
