"""The board learns how one member voted in a secret ballot, with no trustee's help.

Five members vote, of whom two are on the board. It corrects the rows of all others but Ada, closes the
ballot, and corrects them back. The honest trustees decrypt totals that show the board her vote, and nothing
tells them that others had voted. With --control nobody is corrected.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net(block_time="100ms")
voters = {it: net.user() for it in ("ada", "ben", "cy", "di", "ed")}
treasury = net.treasury(sheet([(id, it[1], 1) for id, it in voters.items()]))["treasury"]
trustees = [net.user() for _ in range(3)]
meeting = (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees), "--threshold", 2)
for key, _ in trustees * 3:
    net.json("trustee", "join", *meeting, key=key)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--one-member-one-vote"))
for (key, _), choice in zip(voters.values(), ("yes", "no", "no", "yes", "no"), strict=True):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)

if not CONTROL:
    net.json("treasury", "correct", treasury, "ben", someone("ben"), "cy", someone("cy"))
net.json(*ballot(treasury, "close", "mill"))
net.json("treasury", "correct", treasury, "ben", voters["ben"][1], "cy", voters["cy"][1])
net.json(*ballot(treasury, "tally", "mill"))
for key, _ in trustees[:2]:
    said = net.run("trustee", "decrypt", treasury, "--id", "mill", key=key)
    assert not said.returncode or "--affected-votes" in said.stderr
shown = net.run(*ballot(treasury, "show", "mill")).stdout
verdict('"yes" wins' in shown, "the totals show the board Ada's vote", "her vote stays secret")
