"""`contract call --timeout 5s` hangs for 10 minutes if its node stops answering during the simulation.

The Rust client gives one attempt at a view or a simulation 600 s, asks no lone node for its health, and
`--timeout` does not cover it. Any other request fails after 30 s. This script waits 120 s. With --control the
node is paused before the command starts.
"""

import signal
import subprocess
import time
from contextlib import suppress

from harness.case import CONTROL, say, spawn, verdict
from harness.modules import module
from harness.net import Net

code = module("""(memory (export "memory") 1) (func (export "work") (local $n i32)
  (loop (br_if 0
    (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 2000000000)))))""")
net = Net()
contract = net.deploy(code)
if CONTROL:
    net.signal(signal.SIGSTOP, 0)
child = spawn(
    *net.command("contract", "call", contract, "work", "--timeout", "5s"),
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
time.sleep(0.7)
net.signal(signal.SIGSTOP, 0)
with suppress(subprocess.TimeoutExpired):
    say("it said:", child.communicate(timeout=120)[0].strip())
verdict(child.poll() is None, "the command still waits in silence after 120 s", "the command gave up")
