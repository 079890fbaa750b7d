"""On a board, the undo of a mistaken `officers` says "done before", and its approval still stands.

Ann names only Bob by mistake, presses Ctrl-C, and runs the command with the present three. It waits for her
first call, which is recorded, and exits 0 without a word of it. Bob alone then takes the treasury over.
With --control she revokes the first call's proposal.
"""

import signal
import subprocess

from harness.addresses import crowd, sheet
from harness.case import CONTROL, capture, say, spawn, verdict, wait_for
from harness.net import Net

net = Net(block_time="1s")
treasury = net.treasury(sheet(crowd(2)))["treasury"]
(ann, ann_at), (bob, bob_at), (_, cat_at) = net.board(treasury, 3, 2)
mistake = ("treasury", "officers", treasury, bob_at, "--threshold", 1)
command = spawn(*net.command(*mistake, key=ann), stderr=subprocess.PIPE, text=True)
assert command.stderr
id = capture(r"sending transaction (\w+)", command.stderr.readline())
wait_for(lambda: net.status(id))
command.send_signal(signal.SIGINT)
undo = net.run("treasury", "officers", treasury, ann_at, bob_at, cat_at, "--threshold", 2, key=ann)
for it in net.json("treasury", "proposals", treasury)["proposals"] * CONTROL:
    net.json("treasury", "revoke", treasury, it["proposal"], key=ann)
decision = net.json(*mistake, key=bob)["decision"]
say("Bob's approval is", decision)
verdict(undo.returncode == 0 and decision == "done", "the undone mistake was made", "the undo holds")
