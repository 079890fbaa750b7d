"""One free simulation makes a node take 2.5 GB, and kills a node that has 2 GiB.

A simulation is bounded in units, and keeps every write in memory: 40 million units buy 292,000 values of 8
KiB. A method with a loop that never ends is enough, and `marrowgate contract call` simulates it by itself. A
node of 8 threads runs two at once. The project's own siege gives a producer 1 GiB. Here it has 2 GiB
(prlimit). With --control the loop writes one key over and over.
"""

import re
import time

from harness.case import CONTROL, say, verdict
from harness.loopback import http
from harness.modules import module
from harness.net import Net

code = module(f"""(memory (export "memory") 1)
  (func (export "fill") (loop
    (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const {int(not CONTROL)})))
    (call $storage_set (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 8192)) (br 0)))""")
net = Net(start=False)
net.start(0, "prlimit", f"--data={2 << 30}", "--core=0")
assert net.ready(0) == "ready"
contract = net.deploy(code)
status, reply = http(f"{net.api(0)}/v1/contracts/{contract}/simulate", {"method": "fill"}, timeout=100)
time.sleep(2)
say(
    "the simulation:",
    status,
    reply,
    "; the producer:",
    net.state(0),
    re.findall("memory allocation.*", net.whole_log(0))[:1],
)
verdict(not net.alive(0), "one simulation killed the producer", "the producer lives")
