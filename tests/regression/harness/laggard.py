"""Links that a case can slow or cut without root."""

import queue
import re
import socket
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Any

from harness.loopback import serve
from harness.net import Net

Held = queue.Queue[tuple[float, bytes] | None]


class Relay:
    """Listens at `port` for the port that `target` gives. It can be `cut`, or `delay` replies by seconds."""

    def __init__(self, target: Callable[[], int], delay: float = 0) -> None:
        self.target, self.delay, self.cut = target, delay, False
        self.watch: Callable[[bytes], None] = lambda _: None
        self.port = serve(self.relay)

    def relay(self, client: socket.socket) -> None:
        def deliver(held: Held, sink: socket.socket) -> None:
            with suppress(OSError):
                for due, data in iter(held.get, None):
                    time.sleep(max(0, due - time.time()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        def pipe(source: socket.socket, sink: socket.socket, slow: bool) -> None:
            held: Held = queue.Queue()
            threading.Thread(target=deliver, args=(held, sink), daemon=True).start()
            with suppress(OSError):
                while (data := source.recv(1 << 16)) and not self.cut:
                    self.watch(data)
                    held.put((time.time() + self.delay * slow, data))
            held.put(None)

        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self.target())) as server:
            threading.Thread(target=pipe, args=(server, client, True), daemon=True).start()
            pipe(client, server, False)


class Laggard(Relay):
    """A producer, and a follower whose only link to it is this relay."""

    net: Net

    def __init__(self, settings: Sequence[str] = (), follower: Sequence[str] = (), **options: Any) -> None:
        super().__init__(lambda: self.net.port + 1)
        self.net = Net(settings=settings, start=False, **options)
        # A devnet writes this setting itself, whatever it is given.
        self.net.edit(0, *(f'advertise = "127.0.0.1:{it}"' for it in (self.net.port + 1, self.port)))
        self.net.up()
        assert self.net.ready(self.net.join(self.port, *follower)) == "ready"

    def api_that_cuts(self) -> str:
        """The follower's API, behind a relay that cuts its link just before it gets a transaction."""

        def watch(data: bytes) -> None:
            self.cut |= data.startswith(b"POST /v1/transactions")

        front = Relay(lambda: self.net.port + 2)
        front.watch = watch
        return f"http://127.0.0.1:{front.port}"


class Holder:
    """A node's API that lets `passes` sendings through, and then keeps one, as a cut-off node does."""

    def __init__(self, port: int) -> None:
        self.port, self.passes, self.kept = port, 0, b""
        self.before: Callable[[bytes], None] = lambda _: None
        """Is shown each request before the node is."""
        self.api = f"http://127.0.0.1:{serve(self.relay)}"

    def relay(self, client: socket.socket) -> None:
        def reply(server: socket.socket) -> None:
            with suppress(OSError):
                while data := server.recv(1 << 16):
                    client.sendall(data)

        with suppress(OSError), client, socket.create_connection(("127.0.0.1", self.port)) as server:
            threading.Thread(target=reply, args=(server,), daemon=True).start()
            source = client.makefile("rb")
            while head := b"".join(takewhile(lambda line: line != b"\r\n", source)):
                length = re.search(rb"(?i)content-length: (\d+)", head)
                request = head + b"\r\n" + source.read(int(length[1]) if length else 0)
                self.before(request)
                is_sending = bool(re.match(rb"POST /v1/transactions[ ?]", head))
                self.passes -= is_sending
                if is_sending and self.passes < 0:
                    self.kept = self.kept or request
                else:
                    server.sendall(request)
            server.shutdown(socket.SHUT_RDWR)

    def release(self, request: bytes) -> None:
        """Passes a request on, and waits until the node begins to answer."""
        with socket.create_connection(("127.0.0.1", self.port)) as server:
            server.sendall(request)
            server.recv(1)
