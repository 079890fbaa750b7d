"""Each read of a contract during the move to rules 3 makes the whole move again, in its own memory.

Under 0.2.0 a stranger pays dust to 2.7 million addresses that share six bytes with others, for 20 coins.
Since F116 the move sorts those into a second tree, in memory. A state remembers its move only once one has
ended, so every request for a contract, view or simulation that comes before then starts another. Here 16
clients each ask for one contract while two producers are upgraded, with the threads of a machine of four
cores. --control has no clients.
"""

import threading
import time

from harness.case import BINARY, CONTROL, say, second_release, verdict
from harness.loopback import http
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, le

DUST, CLIENTS, GIVE_UP_MB = 2_700_000, 16, 9000
CODE = module("""(memory 1) (data (i32.const 200) "\\01")
  (func (export "dust") (local $left i32)
    (drop (call $input (i32.const 28) (i32.const 4))) (local.set $left (i32.const 250))
    (loop $again
      (call $transfer (i32.const 0) (i32.const 200))
      (i32.store (i32.const 28) (i32.add (i32.load (i32.const 28)) (i32.const 1)))
      (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))""")

net = Net(2, block_time="2s", binary=second_release())
stranger = Account(net, 100 * COIN)
duster = stranger.deploy(CODE)
for first in range(0, DUST, 900_000):
    calls = (call(duster, "dust", le(it, 4), value=250) for it in range(first, first + 900_000, 250))
    assert net.ended(stranger.send(*calls)[-1])["status"] == "succeeded"
height = net.height()
net.stop()


def ask() -> None:
    while http(f"{net.api(0)}/v1/contracts/{duster}", timeout=300)[0] != 200:
        time.sleep(0.05)


net.binary = BINARY
for i in (0, 1):
    net.edit(i, "threads = 2", "threads = 4")
for _ in range(0 if CONTROL else CLIENTS):
    threading.Thread(target=ask, daemon=True).start()
net.up()
began, peaks = time.time(), [0, 0]
while net.height(1) < height + 4 and peaks[0] < GIVE_UP_MB and time.time() < began + 120:
    peaks = [max(peaks[i], net.megabytes(i)) for i in (0, 1)]
    time.sleep(0.1)
say(f"after {time.time() - began:.0f} s, from block {height}:", net.states())
verdict(peaks[0] > 2.5 * peaks[1], f"the node with clients took {peaks[0]} MB, and the other {peaks[1]} MB")
