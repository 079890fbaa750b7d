"""A leaver's vote stays struck out, because a mistaken `rekey --lost` cannot be undone.

Ada votes and leaves. By mistake the board calls her key Ben's lost one, and then says that it was hers.
With --refusal it makes no mistake, and tries to give her a new key: each refusal must name the way out.
With --control it only tallies.
"""

import sys

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net, ballot

net = Net(block_time="100ms")
key, adas = net.user()
treasury = net.treasury(sheet([("ada", adas, 90), ("ben", someone("ben"), 10)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Sell the mill?"))
net.json(*ballot(treasury, "vote", "agm", "yes"), key=key)
left = file("left.csv", "member,shares\nada,remove\n")
leaving = "treasury", "import", treasury, left, "--changes", "--yes"
net.json(*leaving)
if "--refusal" in sys.argv and not CONTROL:
    tries = ("ada", someone("new")), ("--lost", "ada", adas)
    refusals = [net.run("treasury", "rekey", treasury, *it) for it in tries]
    are_silent = any("readmit --shares 0" not in it.stderr + it.stdout for it in refusals)
    net.json("treasury", "readmit", treasury, "ada", "--shares", 0)
    net.json("treasury", "rekey", treasury, "ada", someone("new"))
    net.json(*leaving)
    verdict(are_silent, "a refusal names no way out", "each refusal names the way out, which works")
if not CONTROL:
    net.json("treasury", "rekey", treasury, "--lost", "ben", adas)
    for _ in range(2):
        net.run("treasury", "rekey", treasury, "--lost", "ada", adas)
net.json(*ballot(treasury, "close", "agm"))
tally = [int(it["shares"]) for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]]
verdict(tally != [90, 0], "the leaver's vote stays struck out", "her vote counts")
