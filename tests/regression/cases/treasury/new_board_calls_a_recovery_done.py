"""Once the officers have changed, `approve` calls a recovery done whose money is still in the ballots.

The last `approve` of a recovery is killed after the register has taken it. An officer then leaves the
board. Run again, the command says "done before" and exits 0, and recovers nothing.
With --control the board stays, and the rerun finishes the recovery.
"""

import subprocess

from harness.addresses import crowd, sheet
from harness.case import CONTROL, capture, spawn, verdict, wait_for
from harness.net import Net
from harness.signing import COIN, Account, transfer

net = Net(block_time="1s")
made = net.treasury(sheet(crowd(5)))
treasury = made["treasury"]
(ann, ann_at), (bob, bob_at), _ = net.board(treasury, 3, 2)
Account(net).do(transfer(made["ballots"], 40 * COIN))
approve = ("treasury", "approve", treasury, net.json("treasury", "recover", treasury, key=ann)["proposal"])
command = spawn(*net.command(*approve, key=bob), stderr=subprocess.PIPE, text=True)
assert command.stderr
sent = capture(r"sending transaction (\w+)", command.stderr.readline() + command.stderr.readline())
wait_for(lambda: net.status(sent))
command.kill()
assert net.ended(sent)["status"] == "succeeded"
assert net.balance(made["ballots"])
for officer in () if CONTROL else (ann, bob):
    net.json("treasury", "officers", treasury, ann_at, bob_at, "--threshold", 2, key=officer)
is_done = net.run(*approve, key=bob).returncode == 0
verdict(is_done and net.balance(made["ballots"]), "it is called done, and the money is stranded", "recovered")
