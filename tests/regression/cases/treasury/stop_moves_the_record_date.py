"""The manual's remedy for a lost key silently moves a dividend's record date, and a leaver goes unpaid.

After a dividend is proposed, one member leaves and another joins. While it runs, a key is reported lost. The
officers do as they are told: they stop it, move that member, and run the same command again. Nothing says
that it now goes by other members. The leaver gets nothing, and the joiner is paid. With --control the payout
is not stopped.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=20_000, block_time="500ms")
net, leaver = coop.net, coop.account(1002)
(ann, _), (bob, _), (_key, new_address) = net.board(coop.at, 3, 2)
dividend, said = ("dividend", 10_000, "--id", "dividend-2026"), ""
coop.do(*dividend, key=ann)
today = file("today.csv", "member,shares\n1002,remove\n90001,10\n")
for officer in ann, bob:
    coop.do("import", today, "--changes", "--new-people", key=officer)
payout = net.begin("running", *coop.words(*dividend), key=bob)
if not CONTROL:
    for words in ("stop",), ("move", 1001, new_address), dividend:
        for officer in ann, bob:
            done = coop.run(*words, key=officer)
            said += done.stderr + done.stdout
net.ended(payout)
joiners = coop.coins(coop.account(90001))
say("the leaver has", coop.coins(leaver), "coins, and the joiner", joiners)
verdict(
    joiners > 0 and "record date" not in said.replace("_", " "),
    "the record date moved without a word",
    "the record date stayed, or the officers were told",
)
