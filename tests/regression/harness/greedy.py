"""What a greedy stranger sends: contracts, requests and connections that once exhausted a node."""

import json
import socket
import threading
from contextlib import suppress

from harness.loopback import serve
from harness.modules import DEEPEN, module
from harness.signing import le

KEEP = "(call $snapshot_keep (i32.const 0) (i32.const 0) (i32.const {}))"


def zero_tag(is_zero: bool = True) -> bytes:
    """An empty module whose chunk's hash begins with 40 zero bits."""
    last = 1724949367 + ((not is_zero) << 24)
    return b"\0asm\1\0\0\0" + b"\0\x33\0" + bytes(42) + le(410016, 4) + le(last, 4)


def deep_writer(keeps: bool = True) -> bytes:
    """After `build`, each `write` copies 512 branches eight times, and keeps every copy."""
    return module(f"""(memory 1)
      {DEEPEN}
      (func (export "write") (local $i i32)
        (call $origin (i32.const 1028))
        (loop $again
          (i32.store (i32.const 1024) (local.get $i))
          (call $storage_set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 12))
          {KEEP.format(0) * keeps}
          (br_if $again
            (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 8)))))""")


def nester(nests: bool = True) -> bytes:
    """`keep` makes 120 snapshots, of which each holds the two before it."""
    return module(f"""(memory 1) (data (i32.const 0) "ab")
      (func (export "keep") (local $i i32)
        (loop $again
          (call $snapshot_keep (i32.const {int(not nests)})
            (i32.and (local.get $i) (i32.const 1)) (i32.const 1))
          (br_if $again
            (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 120)))))""")


def wide_hoarder(keeps: bool = True) -> bytes:
    """`run` writes 1,024 keys in turn for ever, and keeps a snapshot after each."""
    return module(f"""(memory 1) (func (export "run") (local $i i32)
      (loop $again
        (i32.store (i32.const 0)
          (i32.and (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 1023)))
        (i32.store (i32.const 16) (local.get $i))
        (call $storage_set (i32.const 0) (i32.const 4) (i32.const 16) (i32.const 100))
        {KEEP.format(4) * keeps} (br $again)))""")


def deep_hoarder(keeps: bool = True) -> bytes:
    """The same with keys of zeros, of every length, which lie under one branch for each length."""
    return module(f"""(memory 1) (func (export "run") (local $i i32)
      (loop $keys
        (call $storage_set (i32.const 0) (local.get $i) (i32.const 0) (i32.const 0))
        (br_if $keys
          (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 257))))
      (loop $again
        (i32.store (i32.const 1024) (local.tee $i (i32.add (local.get $i) (i32.const 1))))
        (call $storage_set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 4))
        {KEEP.format(0) * keeps} (br $again)))""")


def boaster(items: int = 1_000_000) -> bytes:
    """`run` emits 700 events of four bytes, of which each claims to be a list of that many items."""
    return module(
        f"""(memory 1) (data (i32.const 0) "e") (func (export "run") (local $i i32)
      (i32.store (i32.const 4) (i32.const {items}))
      (loop $again
        (call $event (i32.const 0) (i32.const 1) (i32.const 4) (i32.const 4))
        (br_if $again
          (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 700)))))""",
        {"version": 1, "methods": [], "events": [{"name": "e", "type": {"list": "unit"}}]},
    )


def option_taker(options: int = 1600) -> bytes:
    """The view `m` takes a list of structs of that many options."""
    fields = [{"name": f"{i:x}", "type": {"option": "u8"}} for i in range(options)]
    inputs = [{"name": "a", "type": {"list": {"struct": fields}}}]
    method = {"name": "m", "kind": "view", "inputs": inputs, "output": "unit"}
    return module('(func (export "m"))', {"version": 1, "methods": [method]})


EMPTY_STRUCTS = json.dumps({"method": "m", "args": {"a": [{}] * 340_000}}, separators=(",", ":")).encode()


def stalling_relay(port: int, stalls: bool = True) -> int:
    """The port of a relay to a peer that, after the offer of a state, passes on no more replies."""
    lanes = iter(range(10**6))

    def pipe(source: socket.socket, sink: socket.socket, room: float) -> None:
        with suppress(OSError):
            while part := source.recv(1 << 16):
                sink.sendall(part[: int(max(0, min(room, len(part))))])
                room -= len(part)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def relay(follower: socket.socket) -> None:
        with suppress(OSError), follower, socket.create_connection(("127.0.0.1", port)) as producer:
            producer.sendall(greeting := follower.recv(77, socket.MSG_WAITALL))
            is_replies = greeting[-1:] == b"\2" and stalls
            room = (800 if next(lanes) else 2000) if is_replies else 1e18
            threading.Thread(target=pipe, args=(producer, follower, room), daemon=True).start()
            pipe(follower, producer, 1e18)

    return serve(relay)
