"""A follower that is restarted during a state sync does not go on with the same state, as
docs/internals/catching-up.md says that it does.

Its first question after the restart is for the peer's latest state. That moves its one lease there, so the
peer drops the state that it was fetching. The chunks that both states share are kept. With --control there is
no restart.
"""

import re
import socket
import threading
import time
from contextlib import suppress

from harness.addresses import sheet, someone
from harness.case import CONTROL, capture, say, verdict
from harness.loopback import serve
from harness.net import Net

line = threading.Lock()  # All connections share the one thin line.


def relay(follower: socket.socket) -> None:
    def pipe(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(8192):
                sink.sendall(data)
                with line:
                    time.sleep(len(data) / 300_000)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    with suppress(OSError), follower, socket.create_connection(("127.0.0.1", net.port + 1)) as producer:
        threading.Thread(target=pipe, args=(producer, follower), daemon=True).start()
        pipe(follower, producer)


port = serve(relay)
net = Net(block_time="100ms", settings=[f"peers.advertise=127.0.0.1:{port}", "chain.checkpoint_blocks=32"])
net.json("treasury", "create", sheet([(f"m{i}", someone(str(i)), 1) for i in range(80_000)]))
time.sleep(8)
i = net.join(port)
time.sleep(14)
first = capture(r"fetching a final state height=(\d+)", net.whole_log(i))
say(net.get("/v1/status", i).get("reason"))
if not CONTROL:
    net.kill(i)
    assert "fetched a final state" not in net.whole_log(i), "the sync ended before the restart"
    net.start(i)
say("the follower is", net.ready(i, 120), net.log(i, 7))
last = re.findall(r"fetched a final state height=(\d+)", net.whole_log(i))
wrong = last[:1] != [first]
verdict(wrong, f"it began with the state of block {first}, and ended with that of {last}")
