"""`--timeout 2s` bounds neither a call's simulation nor a treasury's `--dry-run`.

A proxy passes on everything but simulations, which it holds, as a node does that is busy with others.
With --control it passes those on too.
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.loopback import serve
from harness.net import Net

net = Net()
fund = net.treasury(sheet([("shop", someone("shop"), 1)]))["treasury"]


def copy(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(65536):
            if not CONTROL and data.startswith(b"POST") and b"/simulate" in data:
                time.sleep(600)
            sink.sendall(data)


def relay(client: socket.socket) -> None:
    node = socket.create_connection(("127.0.0.1", net.port))
    threading.Thread(target=copy, args=(node, client), daemon=True).start()
    copy(client, node)


api, overdue = f"http://127.0.0.1:{serve(relay)}", 0
for words in (("contract", "call", fund, "basis"), ("treasury", "dividend", fund, 5, "--dry-run")):
    command = net.command(*words, "--timeout", "2s", api=api)
    try:
        said = subprocess.run(command, capture_output=True, text=True, timeout=20).stderr
        assert CONTROL or "time-out" in said, said
        say(*words[:2], "ended:", said.strip())
    except subprocess.TimeoutExpired:
        overdue += 1
verdict(overdue, f"{overdue} of 2 commands with a time-out of 2 s ran for 20 s")
