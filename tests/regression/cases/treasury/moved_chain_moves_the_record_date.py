"""A stopped dividend silently gets a second record date once its chain has moved to rules 5.

Under rules 4 a dividend is proposed, a member leaves, another joins, and the payout is stopped. The command
refuses to repeat it: "Until the chain has moved to rules 5, it cannot keep its record date". A grant is
proposed meanwhile. The chain is moved, and the officers run the same command. It pays the joiner and not the
leaver, without a word. With --control no grant is proposed.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, fourth_release, say, verdict
from harness.coop import file
from harness.net import Net
from harness.operating import change

net = Net(sets=["block_units=250", "max_live=10"], binary=fourth_release())
treasury = net.treasury(sheet([("leaver", someone("leaver"), 10), *crowd(1000)]))["treasury"]
(ann, _), (bob, _) = net.board(treasury, 2, 2)
net.upgrade()
dividend = ("treasury", "dividend", treasury, 100, "--id", "dividend-2026")
net.json(*dividend, key=ann)
today = file("today.csv", f"member,address,shares\nleaver,,remove\njoiner,{someone('joiner')},10\n")
for officer in ann, bob:
    net.json("treasury", "import", treasury, today, "--changes", "--new-people", key=officer)
payout = net.begin("running", *dividend, key=bob)
for officer in ann, bob:
    net.json("treasury", "stop", treasury, key=officer)
assert net.ended(payout)["status"] != "succeeded"
assert "Until the chain has moved to rules 5" in net.run(*dividend, key=ann).stderr
if not CONTROL:
    net.json("treasury", "grant", treasury, "0.01", "--id", "fees", key=ann)
change(net, [0], "--rules", 5)
said = "".join(it.stderr + it.stdout for it in (net.run(*dividend, key=key) for key in (ann, bob)))
leavers, joiners = net.balance(someone("leaver")), net.balance(someone("joiner"))
say("the leaver has", leavers, "base units, and the joiner", joiners)
verdict(
    joiners > 0 and "record date" not in said.replace("_", " "),
    "the record date moved without a word",
    "the record date stayed, or the officers were told",
)
