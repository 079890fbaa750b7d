"""Releasing a few lines reads a gigabyte of inputs ahead. The node dies, and dies again at each start.

A lane reads as many calls ahead as it has given in this block, up to 2,048, with their whole inputs. No count
of effort or bytes sees that. A stranger parks 2,048 tiny calls in each of eight lines, and as many calls with
64 KiB of input behind them, and lifts the eight locks together. The large ones go through a relay, since
blocks take calls to a locked contract only slowly.
One producer has blocks of 1 s and 1 GiB. --control parks the large calls before the tiny ones.
"""

from harness.capped import Capped
from harness.case import CONTROL, say, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.signing import COIN, Account, call, cancel

net = Capped(1 << 30, block_time="1s")
stranger = Account(net, 400 * COIN)
CODE = module(SPIN) + CALLABLE
contracts = deploy_all(stranger, [CODE] * 8, upgradable=True)
locks = [stranger.sign(upgrade(it, CODE, CODE, "main", 5 * 10**6)) for it in contracts]
stranger.post(locks)
wait_for(lambda: all(net.status(id) == "running" for id, _ in locks))
for contract in contracts:
    RELAY = module(f"""(memory 1) (data (i32.const 0) {addresses([contract])} "nop")
      (func (export "nop") (drop (call $call (i32.const 0) (i32.const 32) (i32.const 3)
        (i32.const 0) (i32.const 0) (i32.const 64) (i32.const 0) (i32.const 0))))""")
    relay = stranger.deploy(RELAY)
    lists = [[call(contract, "nop", units=2)] * 2048] + [[call(relay, "nop", bytes(65536), 10)] * 16] * 128
    for calls in reversed(lists) if CONTROL else lists:
        ids = stranger.send(*calls)
wait_for(lambda: net.status(ids[-1]) == "waiting")
say(f"the calls wait, and the node has {net.megabytes()} MB")
stranger.send(*(cancel(it["nonce"]) for _, it in locks))
net.judge(15, 30)
