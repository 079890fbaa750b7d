"""A flood of the slowest code loses slots of 200 ms, where producers are short of processor time.

Four producers share one core, or as many as an option such as --cores=8 says. Calm and flooded spells take
turns, so that a busy machine costs both alike. With --control there is no flood.
"""

import os
import random
import sys
import time

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call, submit

SLOT_MS, SPELL_S, CALLS = 200, 8, 100
STEPS = random.Random(0).choices(["clz", "ctz", "eqz", "popcnt", "extend8_s", "extend16_s"], k=20_000)
CODE = module(f'(func (export "main") i32.const 0 loop (param i32) i32.{" i32.".join(STEPS)} br 0 end)')
CORES = next((int(it.removeprefix("--cores=")) for it in sys.argv if it.startswith("--cores=")), 1)
net = Net(4, block_time=f"{SLOT_MS}ms", start=False)
for i in range(4):
    net.start(i, "taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORES])))
wait_for(lambda: net.height() > 3)
stranger = Account(net, 100_000 * COIN)
action = call(stranger.deploy(CODE), "main", units=200)


def lost_slots(is_flooded: bool) -> int:
    lists = [[stranger.sign(action) for _ in range(CALLS * is_flooded)] for _ in range(SPELL_S * 5)]
    first, taken = net.height(), []
    for signed in lists:
        due = time.time() + 0.2
        taken += submit(net, 0, signed) if signed else []
        time.sleep(max(0, due - time.time()))
    last = net.height()
    slots = [int(net.get(f"/v1/blocks/{it}")["time"]) // SLOT_MS for it in (first, last)]
    lost = slots[1] - slots[0] - (last - first)
    say(f"{len(taken)} calls were taken, and {lost} of {slots[1] - slots[0]} slots lost")
    wait_for(lambda: not net.metrics().get("waiting_calls") and not net.metrics()["pool_transactions"], 300)
    return lost


spells = [(lost_slots(False), lost_slots(not CONTROL)) for _ in range(2)]
calm, flooded = map(sum, zip(*spells, strict=True))
verdict(flooded > 2 * calm + 2, f"{flooded} slots were lost in floods, and {calm} between them")
