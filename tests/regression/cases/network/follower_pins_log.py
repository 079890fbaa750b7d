"""A stranger's follower that never finishes its state sync stops a producer from deleting any block, until
the producer's disk is full.

The producer keeps a window of 64 blocks on a small disk. The follower is the ordinary program behind a relay
that, after the offer of a state, passes on no more replies. So it goes on asking for that state, and each
request renews a lease that has no end and holds the whole block log from that state on. --control lets the
replies through.
"""

import os
import time
from contextlib import suppress

from harness.addresses import someone
from harness.case import BEGAN, CONTROL, say, until, verdict
from harness.disks import move_to_small_disk
from harness.faults import as_group, nft
from harness.greedy import stalling_relay
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import Account, call, submit, transfer

net = Net(4, block_time="100ms", settings=["chain.keep_blocks=64", "chain.archive=false"], start=False)
move_to_small_disk(net.home(3) / "data", "size=40m")
net.up()
contract, signer = net.deploy(module(SPIN)), Account(net, 10**15)
submit(net, 0, [signer.sign(transfer(someone(str(i)), 1)) for i in range(2000)])
until(lambda: net.height(3) > 140, 60)
nft([f"meta skgid 40004 tcp dport {net.port + 2 * i + 1} reject" for i in range(4)])
follower = net.join(stalling_relay(net.port + 7, not CONTROL), wrapper=as_group(4))
began = net.height(3)
until(lambda: net.height(0) > began + 300, 60)
while net.alive(3) and net.height(0) < began + 1250 and time.time() - BEGAN < 170:
    height = net.height(0)
    submit(net, 0, [signer.sign(call(contract, "nop", os.urandom(35_000), 1000)) for _ in range(5)])
    net.reach(height + 5, seconds=5)
    if height % 200 < 5:
        with suppress(OSError):
            say(
                "block",
                height,
                "; the producer's log begins at",
                net.get("/v1/status", 3).get("first_height"),
                "and has",
                sum(it.stat().st_size for it in net.files(3, "blocks-*")) >> 20,
                "MB",
            )
say("the follower:", net.get("/v1/status", follower).get("reason") or net.state(follower))
say("the producer:", net.state(3), "with", len(net.files(3, "blocks-*")), "files of blocks", net.log(3))
verdict(not net.alive(3), "a producer with a window of 64 blocks has filled its disk", "the producer is up")
