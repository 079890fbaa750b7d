"""Guaranteed steps that each load another large module take longer than a slot of the fast profile.

A stranger keeps 75 computations alive, each in a module of its own. That is more code than a node's cache
holds, so every block loads 25 of them, and nothing cuts that short. Four producers have the fast profile's
terms, but three groups of places instead of 20, to be set up sooner. --control gives all the same module.
"""

import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all
from harness.modules import SPIN, module, section
from harness.net import Net
from harness.signing import COIN, Account, call, le

SECONDS, SLOT = 30, 0.3
net = Net(4, block_time="300ms", sets=["block_units=1000000", "max_live=75", "step_gap_blocks=3"])
stranger = Account(net, 600 * COIN)
DENSE = module(f"{SPIN} {'(type (func))' * 47_000} (func i32.const 0 {'i32.clz ' * 116_000} drop)")
contracts = deploy_all(stranger, [DENSE + section("number", le(0 if CONTROL else it, 2)) for it in range(75)])
stranger.send(*(call(it, "main", units=10**6) for it in contracts))
wait_for(lambda: net.metrics()["live_computations"] == 75, 100)
before = net.height()
time.sleep(SECONDS)
blocks = net.height() - before
say(f"{SECONDS / SLOT:.0f} slots had {blocks} blocks")
verdict(blocks < 0.75 * SECONDS / SLOT, "guaranteed steps cost the chain many slots", "blocks kept pace")
