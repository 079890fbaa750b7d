"""A link that a case can slow or cut without root."""

import queue
import socket
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from harness.loopback import serve
from harness.net import Net


class Laggard:
    """A producer, and a follower whose only link to it can be `cut`, or slowed by `delay` seconds."""

    def __init__(self, settings: Sequence[str] = (), follower: Sequence[str] = (), **options: Any) -> None:
        self.delay, self.cut, self.port = 0.0, False, serve(self.relay)
        self.net = Net(settings=[f"peers.advertise=127.0.0.1:{self.port}", *settings], **options)
        assert self.net.ready(self.net.join(self.port, *follower)) == "ready"

    def relay(self, follower: socket.socket) -> None:
        def deliver(held: queue.Queue[tuple[float, bytes] | None], sink: socket.socket) -> None:
            with suppress(OSError):
                for due, data in iter(held.get, None):
                    time.sleep(max(0, due - time.time()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        def pipe(source: socket.socket, sink: socket.socket, slow: bool) -> None:
            held: queue.Queue[tuple[float, bytes] | None] = queue.Queue()
            threading.Thread(target=deliver, args=(held, sink), daemon=True).start()
            with suppress(OSError):
                while (data := source.recv(1 << 16)) and not self.cut:
                    held.put((time.time() + self.delay * slow, data))
            held.put(None)

        with (
            suppress(OSError),
            follower,
            socket.create_connection(("127.0.0.1", self.net.port + 1)) as producer,
        ):
            threading.Thread(target=pipe, args=(producer, follower, True), daemon=True).start()
            pipe(follower, producer, False)
