"""The board moves two members to its own keys just before it opens a secret ballot, and reads a third's vote.

Six members have claimed their accounts. The board runs `rekey` for two, opens the ballot, votes yes with both
keys, and closes it once Ada has voted. The trustees decrypt without a stop, the result has no word of new
keys, and its only "no" is Ada's. With --control the `rekey` comes just after the opening, and they refuse.

Promise: docs/tasks/secret-ballots.md, "a quarter of the roll must vote with their own keys". 0.6.0 does the
same, but listed it under what is not promised ("any member whom it moves to a key of its own with `rekey`").
0957298c has deleted that warning, and the gap is still there.

Cause: `cast_secret` (contracts/ballots/src/lib.rs) counts a `replace-key` of any age as the board's key, but
a `rekey` only if it came after the record date.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.net import ballot

coop = Coop(6, block_time="100ms")
net, members = coop.net, [coop.join(it) for it in range(1001, 1007)]
trustees, boards = [net.user() for _ in range(2)], [net.user() for _ in range(2)]
coop.do("trustees appoint", "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", coop.at, "--id", "agm", key=key)

opening = ballot(coop.at, "open", "mill", "Sell the mill?", "--secret", "agm")
if CONTROL:
    net.json(*opening)
for id, board in zip((1005, 1006), boards, strict=True):
    coop.do("rekey", id, board[1])
if not CONTROL:
    net.json(*opening)
for key, _ in boards:
    net.json(*ballot(coop.at, "vote", "mill", "yes"), key=key)
net.json(*ballot(coop.at, "vote", "mill", "no", "--account", members[0][1]), key=members[0][0])
for verb in "close", "tally":
    net.json(*ballot(coop.at, verb, "mill"))
for key, _ in trustees:
    net.run("trustee", "decrypt", coop.at, "--id", "mill", key=key)
shown = net.run(*ballot(coop.at, "show", "mill")).stdout
verdict("no: 1 vote" in shown, "the totals are the board's two votes and Ada's", "her vote stays secret")
