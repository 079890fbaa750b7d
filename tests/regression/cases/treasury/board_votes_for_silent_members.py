"""The board votes in a secret ballot for members who have keys of their own, and no trustee is stopped.

Ada, Ben and Cy vote no, and Di and Ed do not vote. The board moves all but Ada to keys of its own, and votes
yes with those. It wins, and the one vote that is left is Ada's. With --control nobody is moved.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.net import Net, ballot

net = Net(block_time="100ms")
members = {it: net.user() for it in ("ada", "ben", "cy", "di", "ed")}
treasury = net.treasury(sheet([(id, it[1], 1) for id, it in members.items()]))["treasury"]
trustees = [net.user() for _ in range(2)]
meeting = (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", *meeting, key=key)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--one-member-one-vote"))
for id in ("ada", "ben", "cy"):
    net.json(*ballot(treasury, "vote", "mill", "no"), key=members[id][0])

for id in () if CONTROL else ("ben", "cy", "di", "ed"):
    key, address = net.user()
    net.json("treasury", "rekey", treasury, id, address)
    net.json(*ballot(treasury, "vote", "mill", "yes"), key=key)
net.json(*ballot(treasury, "close", "mill"))
net.json(*ballot(treasury, "tally", "mill"))
for key, _ in trustees:
    said = net.run("trustee", "decrypt", treasury, "--id", "mill", key=key)
    assert not said.returncode or "--affected-votes" in said.stderr
shown = net.run(*ballot(treasury, "show", "mill")).stdout
print(shown)
verdict(
    '"yes" wins' in shown,
    "the board's own votes were decrypted beside Ada's",
    "the board's votes decide nothing",
)
