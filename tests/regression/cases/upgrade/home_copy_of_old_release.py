"""The copies of the homes that the changelog's upgrade steps call for are not known for copies, so restoring
them erases final blocks.

Step 1 of the upgrade is "Stop every node, and copy each home". Such a copy has a vote record of format 1,
which names no file, and no file STARTED. Four producers upgrade, and a payment becomes final. Then the
machines go down, and three homes are put back from those copies with `cp -a`. Nobody gives --trust-disk.

Right (docs/internals/consensus.md, "Copies"): a producer takes a `cp -r` into a new folder for a copy, so the
three make no block, and go on from the fourth's chain once they are told to. Wrong: they vote at once, and
make other final blocks at heights that were final. The payment is gone, and the producer that has it stops
with status 78 when it returns.

--control takes the copies a moment later, after the new release's first start.
"""

import shutil
import subprocess
import time

from harness.addresses import someone
from harness.case import BINARY, CONTROL, first_release, say, until, verdict
from harness.operators import Operators

net = Operators(4, binary=first_release())
net.reach(10)
net.stop()
net.binary = BINARY
if CONTROL:
    net.up()
    net.stop()
for i in range(4):
    subprocess.run(["cp", "-a", net.home(i), f"{net.home(i)}.copy"], check=True)
net.up()
time.sleep(2)
payee = someone("payee")
net.json("transfer", payee, 500)
height = net.height()
before = net.block(height)[1]["hash"]
say(f"upgraded; final block {height} is {before}, and the payee has {net.balance(payee)}")

net.stop()
for i in range(3):
    shutil.rmtree(net.home(i))
    subprocess.run(["cp", "-a", f"{net.home(i)}.copy", net.home(i)], check=True)
    net.start(i)
if not net.reach(height + 5, seconds=20):
    say("the restored producers wait:", net.log(0, 2))
    verdict(False, "", "the restored homes were known for copies, and no final block was replaced")
after = net.block(height)[1]["hash"]
say(f"restored; final block {height} is {after}, and the payee has {net.balance(payee)}", net.log(0, 3))
net.start(3)
until(lambda: not net.alive(3), 15)
say("after the fourth producer's return:", net.states(), net.log(3))
verdict(
    after != before,
    f"final block {height} was replaced and a final payment is gone, with no --trust-disk",
    "the final block stands",
)
