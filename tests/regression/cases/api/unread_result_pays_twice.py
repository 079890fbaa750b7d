"""A payment job is killed while its `transfer` waits for a block, and is run again on the same machine.

The `transfer` outlives its caller, as it does when an ssh session drops or a wrapper's time-out kills only
the shell. Its result goes into a closed pipe. It takes that broken pipe for "the sender has been told", and
deletes its note, so the rerun pays a second time. `treasury withdraw` does the same. `--control` kills the
command together with its caller.
"""

import subprocess
import time

from harness.addresses import sheet, someone
from harness.case import BEGAN, CONTROL, WORK, say, spawn, verdict
from harness.net import Net

net = Net(block_time="2s")
treasury = net.treasury(sheet([("1", someone("member"), 1)]))["treasury"]
twice = []
for name, words in (("transfer", ["transfer"]), ("withdraw", ["treasury", "withdraw", treasury])):
    payee, height = someone(name), net.height()
    while net.height() == height and time.time() - BEGAN < 100:
        time.sleep(0.02)
    command = spawn(
        *net.command(*words, payee, 100), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    assert command.stdout and command.stderr
    next(line for line in command.stderr if line.startswith("sending"))
    time.sleep(0.5)
    # All that the death of its caller does to a command: nobody holds the other end of its pipes any more.
    command.stdout.close()
    command.stderr.close()
    if CONTROL:
        command.kill()
    command.wait(60)
    time.sleep(4)
    say("the caller died before any result. Notes left:", len(list((WORK / "state").rglob("*.json"))))
    net.run(*words, payee, 100)
    say("the payee has", net.balance(payee) / 1e6)
    twice += [name] * (net.balance(payee) > 100_000_000)
verdict(twice, f"paid twice by {twice}", "each was paid once")
