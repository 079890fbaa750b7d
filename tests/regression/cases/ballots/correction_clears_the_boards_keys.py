"""A `correct` makes votes by keys that the board gave count as members' own, so the least turnout is passed.

The board takes two unclaimed accounts with `replace-key`, and votes yes with both. It then moves those rows
to other keys, votes again, and undoes that with `correct`. Its first votes count again, but no longer as the
board's. The trustees are told only of two struck votes, go on with --affected-votes as the message says, and
decrypt Ada's vote beside the board's. With --control there is no detour, and nothing can be decrypted.

Promise: docs/tasks/secret-ballots.md, at least 3 "must vote with their own keys", which those of "any account
for which it has ever approved a `replace-key`" are not. journal/least-turnout.md: "no option to pass it".
0.6.0 has no least turnout, so this is a gap in 0957298c.

Cause: `bring_back` (contracts/ballots/src/secret.rs) removes a row from REPLACED if the vote that comes back
is by the roll's address. That was right while only another address could put a row there.
"""

import re

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.net import ballot

coop = Coop(6, block_time="100ms")
net, (ada, adas) = coop.net, coop.join(1001)
trustees = [net.user() for _ in range(2)]
coop.do("trustees appoint", "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", coop.at, "--id", "agm", key=key)
net.json(*ballot(coop.at, "open", "mill", "Sell the mill?", "--secret", "agm"))

for id in 1005, 1006:
    (key, address), (other, detour), account = net.user(), net.user(), coop.account(id)
    coop.do("replace-key", id, address)
    net.json(*ballot(coop.at, "vote", "mill", "yes", "--account", account), key=key)
    if not CONTROL:
        coop.do("rekey", id, detour)
        net.json(*ballot(coop.at, "vote", "mill", "yes"), key=other)
        coop.do("correct", id, account, "--not-lost")
net.json(*ballot(coop.at, "vote", "mill", "no", "--account", adas), key=ada)
for verb in "close", "tally":
    net.json(*ballot(coop.at, verb, "mill"))
for key, _ in trustees:
    words = ("trustee", "decrypt", coop.at, "--id", "mill")
    if advice := re.search(r"--affected-votes \d+", net.run(*words, key=key).stderr):
        net.run(*words, *advice[0].split(), key=key)
shown = net.run(*ballot(coop.at, "show", "mill")).stdout
verdict("no: 1 vote" in shown, "the totals are the board's two votes and Ada's", "her vote stays secret")
