"""Ports, requests and servers on loopback."""

import json
import os
import random
import socket
import threading
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from http.client import HTTPException
from typing import Any


def free_ports(count: int) -> int:
    """$PORTS, such as 22000-22999, keeps them within that range."""
    lowest, highest = map(int, os.environ.get("PORTS", "10000-31999").split("-"))
    while True:
        first = random.randint(lowest, highest + 1 - count)
        with suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def http(url: str, body: object = None, timeout: float = 10) -> tuple[int, Any]:
    """The status, which is 0 if nothing answered, and the reply."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json"})
    try:
        try:
            reply = OPENER.open(request, timeout=timeout)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        text = reply.read().decode(errors="replace")
    except (OSError, HTTPException) as error:
        return 0, {"error": str(error)}
    return reply.status, json.loads(text) if text.startswith(("{", "[")) else text


OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def serve(handle: Callable[[socket.socket], None]) -> int:
    """Gives each connection to a new loopback port a thread."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept() -> None:
        while True:
            threading.Thread(target=handle, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return int(listener.getsockname()[1])
