"""An officer's undo of a mistaken `move` or `officers` says `already_done`, and the mistake wins.

The officer moves ann to a wrong address, sees it, presses Ctrl-C, and at once moves her back, as the manual
says. The first call is on its way to a block. The second command reads only the register, finds it as it
asks, waits for a block that is older than the first call, and exits 0. Ann's next dividend goes to the wrong
address. The same sequence with `officers` hands the treasury to the wrong key. With --control the undo of
the move comes after the mistake's block.
"""

import json
import signal
import subprocess
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, capture, say, spawn, verdict, wait_for
from harness.net import Net

net = Net(block_time="2s")
ann, wrong = someone("ann"), someone("a stranger")
treasury = net.treasury(sheet([("ann", ann, 10)]))["treasury"]
me = json.loads(net.key.read_text())["address"]


def interrupted(*words: object) -> str:
    """Sends a call just after a block, and presses Ctrl-C once the node has it."""
    height = net.height()
    wait_for(lambda: net.height() > height)
    command = spawn(*net.command("treasury", *words), stderr=subprocess.PIPE, text=True)
    assert command.stderr
    id = capture(r"sending transaction (\w+)", command.stderr.readline())
    wait_for(lambda: net.status(id))
    command.send_signal(signal.SIGINT)
    if CONTROL:
        net.ended(id)
    time.sleep(0.3)
    return id


mistake = interrupted("move", treasury, "ann", wrong)
undo = net.run("treasury", "move", treasury, "ann", ann, "--not-lost")
net.ended(mistake)
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
say("ann has", net.balance(ann) // 10**6, "coins, and the stranger", net.balance(wrong) // 10**6)
shows = undo.returncode == 0 and net.balance(wrong)
if not CONTROL:
    mistake = interrupted("officers", treasury, net.officer()[1], "--threshold", 1)
    net.run("treasury", "officers", treasury, me, "--threshold", 1)
    net.ended(mistake)
    say("the officers are", net.json("treasury", "show", treasury)["officers"], "and this key is", me)
verdict(shows, "the undo was reported done, and the dividend went to the wrong address", "the undo holds")
