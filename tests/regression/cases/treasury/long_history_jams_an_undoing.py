"""An import that takes members back from leavers' addresses runs out of units, and cannot be resumed.

A faulty sheet gives 600 members the addresses of leavers, and the right one is imported with --restore. The
slip is repeated. To give an address back the register reads all its handovers and the member's moves, but a
chunk prepays a fixed sum. So in the end the right sheet fails, resuming it fails too, and the register stays
half loaded. With --control the mistaken addresses have never been anyone's.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net(block_time="100ms")
ids = [f"m{i}" for i in range(600)]
right = [(id, someone(id), 10) for id in ids]
leavers = [(f"old-{id}", someone(f"old-{id}"), 10) for id in ids]
faulty = [(id, someone(f"old-{id}"), 10) for id in ids]
treasury = net.treasury(sheet(right + leavers * (not CONTROL)))["treasury"]
load = ("treasury", "import", treasury, "--yes", "--same-people", "--restore")
net.json(*load, sheet(right))
for count in range(1, 9):
    net.json(*load, sheet(faulty))
    if net.attempt(*load, sheet(right)).returncode:
        say("undoing", count, "failed, and resuming says:", net.attempt(*load, sheet(right)).stderr[-90:])
        break
is_stuck = net.json("treasury", "show", treasury)["half_loaded"]
verdict(is_stuck, "the right sheet leaves the register half loaded", "every undoing is loaded")
