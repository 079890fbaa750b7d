"""Top-ups of large waiting calls make every node write 70 MB a second, which no bound of a block counts.

A stranger locks a contract of their own, and parks 2,400 calls of 64 KiB behind the lock. They then add
one unit to each of those calls in every block, for 34 units each. A waiting call is one value with its
input, so each top-up makes 64 KiB of new state. A block of them makes 157 MB for 0.1 coins, where
docs/internals/ledger.md says that a block makes 120 MB at the most, and that new transactions have a quarter
of that. Control: the waiting calls have no input.
"""

import os
import time
from pathlib import Path

from harness.case import CONTROL, capture, say, verdict, wait_for
from harness.modules import locked_contract
from harness.net import Net
from harness.signing import COIN, Account, call, top_up

CALLS, BLOCKS, MOST_MB = 2400, 15, 120

net = Net(block_time="2s")
contract = locked_contract(net)[0]
stranger = Account(net, 1000 * COIN)
for _ in range(CALLS // 20):
    last = stranger.send(*(call(contract, "nop", os.urandom(0 if CONTROL else 65536), 10) for _ in range(20)))
wait_for(lambda: net.status(last[-1]) == "waiting" and not net.metrics()["pool_transactions"], 400)
time.sleep(10)


def written() -> int:
    return int(capture(r"wchar: (\d+)", Path(f"/proc/{net.nodes[0].pid}/io").read_text()))


height, before, money, began = net.height(), written(), net.balance(stranger.address), time.time()
say(CALLS, "calls wait, and the node holds", net.megabytes(), "MB")
for turn in range(BLOCKS):
    ids = stranger.send(*(top_up(nonce, 11 + turn, 0) for nonce in range(CALLS)))
    assert net.ended(ids[-1])["status"] == "succeeded"
blocks, megabytes = net.height() - height, (written() - before) // 10**6
paid = (money - net.balance(stranger.address)) / COIN
say(f"{blocks} blocks in {time.time() - began:.0f} s wrote {megabytes} MB, for {paid:.2f} coins")
say("the node holds", net.megabytes(), "MB, and", net.disk_megabytes(), "MB of disk")
verdict(megabytes > MOST_MB * BLOCKS, f"each {CALLS} top-ups made the node write {megabytes // BLOCKS} MB")
