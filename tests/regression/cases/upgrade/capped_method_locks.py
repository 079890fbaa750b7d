"""A stranger locks an SDK contract through a method that has no `guard`, `long` or `max_units`.

A public notice board has one plain method, which may therefore use only a first run. It stores the caller's
notices, reads the first key, and checks the keys that the caller cites. Rules 3 end a first run early once
it has taken 25,000 far chunks, and then freeze the call, whatever its cap. The stranger's keys make that
depth. While one tipped computation elsewhere has the spare units, the lock lasts until guaranteed steps
have ended the call, and the deployer's own call waits. --control posts as many ordinary keys, and --old
runs the nodes of 0.2.0.
"""

import sys

from blake3 import blake3

from harness.case import BINARY, CONTROL, WORK, say, second_release, sh, verdict, wait_for
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, le, sized

sh(BINARY, "contract", "new", WORK / "board")
(WORK / "board/src/lib.rs").write_text("""#![no_std]
use marrowgate_sdk::prelude::*;

const NOTICES: Map<[u8; 24], Vec<u8>> = Map::new(b'n');

#[contract]
mod board {
    use super::*;

    #[call]
    fn post(notices: Vec<([u8; 24], Vec<u8>)>, cited: Vec<[u8; 24]>) -> Option<[u8; 24]> {
        for (key, text) in &notices {
            NOTICES.insert(key, text);
        }
        let first = NOTICES.iter().next().map(|(key, _)| key);
        for key in &cited {
            require!(NOTICES.contains(key), "no such notice");
        }
        first
    }
}""")
sh(BINARY, "contract", "build", WORK / "board")


def key(side: int, nibble: int) -> bytes:
    chosen = (side << 184 | 1 << 4 * nibble).to_bytes(24, "big")
    return blake3(chosen).digest(24) if CONTROL else chosen


def post(notices: list[tuple[bytes, int]], cited: list[bytes]) -> Action:
    stored = b"".join(name + sized(bytes(length)) for name, length in notices)
    return call(board, "post", le(len(notices), 4) + stored + le(len(cited), 4) + b"".join(cited))


net = Net(binary=second_release() if "--old" in sys.argv else BINARY)
owner, stranger = Account(net, 10_000 * COIN), Account(net, 10 * COIN)
board, busy = owner.deploy((WORK / "board/board.wasm").read_bytes()), owner.deploy(module(SPIN))
owner.send(call(busy, "main", units=10**9, tip=1))
wait_for(lambda: net.get(f"/v1/accounts/{busy}").get("locked"))
comb = [(key(side, nibble), 0) for side in (0, 240) for nibble in range(1, 46)]
assert stranger.do(post(comb, []))["status"] == "succeeded"
[id] = stranger.send(post([(key(0, 0), 4096), (key(240, 0), 4096)], [key(0, 1), key(240, 1)] * 300))
wait_for(lambda: net.status(id) != "pending")
is_locked = net.get(f"/v1/accounts/{board}?at=confirmed")["locked"]
own, done = owner.do(post([(key(1, 0), 1)], []), 200), net.ended(id)
blocks = done["ended_height"] - done["started_height"]
say(f"the stranger's call {done['status']} after {blocks} blocks, for {done['fee']} base units")
say(f"the board was locked: {is_locked}. The deployer's call ran in block {own['ended_height']}")
verdict(blocks > 0, f"a plain method locked its contract for {blocks} blocks", "it took no lock")
