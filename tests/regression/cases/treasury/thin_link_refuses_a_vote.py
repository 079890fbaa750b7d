"""Since F320 a member with a thin link and a clock that is a minute slow can no longer vote.

The chain's time now comes from /v1/activity, which lists 128 blocks. On 100 kbit/s that alone takes about
2 s, so the reads count as slow, and every try is refused. With --control the link is not narrowed.
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict
from harness.loopback import serve
from harness.net import Net, ballot

BYTES_A_SECOND = 10**9 if CONTROL else 12_500
net = Net(block_time="200ms")
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
assert net.reach(130)
wire, sizes = threading.Lock(), list[int]()


def pipe(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1400):
            with wire:
                sizes.append(len(data))
                time.sleep(len(data) / BYTES_A_SECOND)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def relay(client: socket.socket) -> None:
    with client, socket.create_connection(("127.0.0.1", net.port)) as server:
        threading.Thread(target=pipe, args=(client, server), daemon=True).start()
        pipe(server, client)


def is_refused(api: str) -> bool:
    sizes.clear()
    clock = ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", "faketime", "-f", "-60s"]
    words = net.command(*ballot(treasury, "vote", "agm", "yes"), key=key, api=api)
    done = subprocess.run([*clock, *words], capture_output=True, text=True)
    say(f"exit {done.returncode} after {sum(sizes)} bytes:", done.stderr.strip()[-200:])
    assert done.returncode == 0 or "the node was slow" in done.stderr
    return done.returncode != 0


thin = f"http://127.0.0.1:{serve(relay)}"
refused = [is_refused(thin) for _ in range(3)]
verdict(all(refused), "every vote was refused", "the member voted")
