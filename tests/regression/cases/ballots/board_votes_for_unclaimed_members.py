"""F2834: the board turns a secret ballot with the votes of members who never claimed their accounts.

Three members have accounts, and vote no. Four others have never used their links. Before it proposes
the ballot, the board gives their accounts keys of its own, and then it votes yes with those. No trustee is
stopped, the result has no word of such keys, and "yes" wins. With --control the board leaves those accounts
alone.

Promise: a member's vote is their own. docs/tasks/secret-ballots.md admits the gap under "What is not
promised".

Cause: `carry_out` (crates/ledger/src/engine/guard.rs) gives an unclaimed account the board's key at once, and
keeps no trace that a ballot could read. The trustees' stop (crates/treasury/src/secret) counts only the
register's changes after the record date. The result could count the votes of accounts whose key came from the
board or from a recent claim.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.net import ballot

coop = Coop(7, block_time="100ms")
net, treasury = coop.net, coop.at
voters = [(*coop.join(member), "no") for member in (1001, 1002, 1003)]
for member in () if CONTROL else (1004, 1005, 1006, 1007):
    key, address = coop.new_key(f"board-{member}.json")
    coop.do("replace-key", member, address)
    voters.append((key, coop.account(member), "yes"))

trustees, meeting = [net.user() for _ in range(2)], (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", *meeting, key=key)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm"))
for key, account, choice in voters:
    net.run(*ballot(treasury, "vote", "mill", choice, "--account", account), key=key)
net.json(*ballot(treasury, "close", "mill"))
net.json(*ballot(treasury, "tally", "mill"))
for key, _ in trustees:
    net.run("trustee", "decrypt", treasury, "--id", "mill", key=key)
shown = net.run(*ballot(treasury, "show", "mill")).stdout
assert not CONTROL or '"no" wins' in shown
verdict('"yes" wins' in shown, "the board's own votes beat every member who voted", "they decide nothing")
