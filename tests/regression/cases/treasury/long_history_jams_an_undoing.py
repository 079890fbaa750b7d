"""An import that takes members back from leavers' addresses runs out of units, and cannot be resumed.

A faulty sheet gives 600 members the addresses of leavers, and the right one is imported with --restore. The
slip is repeated. To give an address back the register reads all its handovers and the member's moves, but a
chunk prepays a fixed sum. So in the end the right sheet fails, resuming it fails too, and the register stays
half loaded. With --control the mistaken addresses have never been anyone's.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="100ms")
ids = [f"m{i}" for i in range(600)]
right = [(id, someone(id), 10) for id in ids]
leavers = [(f"old-{id}", someone(f"old-{id}"), 10) for id in ids]
faulty = [(id, someone(f"old-{id}"), 10) for id in ids]
treasury = net.treasury(sheet(right + leavers * (not CONTROL)))["treasury"]
net.json("treasury", "import", treasury, sheet(right), "--yes")
assert net.attempt("treasury", "import", treasury, sheet(faulty), "--yes").returncode
slip, undo = ([word for id, address, _ in rows for word in (id, address)] for rows in (faulty, right))
for _ in range(8):
    net.json("treasury", "correct", treasury, *slip)
    if is_stuck := net.attempt("treasury", "correct", treasury, *undo).returncode:
        break
verdict(is_stuck, "the right sheet leaves the register half loaded", "every undoing is loaded")
