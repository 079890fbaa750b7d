"""The newer of two backups has lost its state's files. `restore` should run its blocks on the older one's
state, and does so on a chain that has never changed. But each backup must prove the chain's changes from its
own state, so after any change, here one of a price, the newer one's certificates count as false. `restore`
refuses though the two hold every block and a sound state, and `--partial` drops the newer one's blocks. With
--control the chain has had no change.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.operating import change, lose_disks
from harness.operators import Operators

net = Operators(1, block_time="30ms", settings=["chain.keep_blocks=64"])
if not CONTROL:
    change(net, [0], "--set", "unit_price=2")
changed = net.height()
assert net.reach(changed + 70)
older = net.json("backup", "--home", net.home(0), WORK / "older")["final_height"]
paid = net.json("transfer", someone("payee"), 5)
wait_for(lambda: net.get("/v1/status")["first_height"] > changed + 1, 60, "the change leaving the window")
newer = net.json("backup", "--home", net.home(0), WORK / "newer")["final_height"]
say(f"the backups end at blocks {older} and {newer}, and a payment is in block {paid['height']}")

lose_disks(net)
max((WORK / "newer/chain").glob("state-*"), key=lambda it: it.stat().st_size).unlink()
words = ("restore", "--home", net.home(0), WORK / "older", WORK / "newer")
is_refused = net.run(*words).returncode != 0
if is_refused:
    net.run(*words, "--partial")
net.start(0, trust_disk=True)
say("the producer is", net.ready(0), "and the payee has", balance := net.balance(someone("payee")))
verdict(
    is_refused or balance == 0,
    "two backups that hold every block and a sound state cannot restore the payment",
    "the older backup's state made up for the newer one's",
)
