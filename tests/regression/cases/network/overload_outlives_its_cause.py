"""Sixty idle producers that were short of processor time for 15 s stay jammed once they have it back.

They share three cores and need about half of them. For 15 s they get one. Afterwards they use all three, and
make few blocks final, though no client has ever sent anything. A producer that waits repeats its status and
votes to every other at a fixed beat, and each copy's signatures are checked again.

Give it quiet cores. On a much faster or slower machine, set --producers so that the calm use is 40 to 70%.
"""

import time

from harness.case import CONTROL, broken, verdict
from harness.cores import demand_one_chain, options, pin, take_cores, watch_slots
from harness.net import Net

given = options(producers=60, cores=3, slots=20)
net = Net(given.producers, block_time="2s", settings=["chain.archive=false"])
pin(net, cores := take_cores(given.cores))
if all("." in watch_slots(net, "before", 6)[0] for _ in range(4)):
    broken("it is never calm: use fewer producers")
pin(net, cores if CONTROL else cores[: max(1, given.cores // 3)])
time.sleep(15)
pin(net, cores)
marks, _ = watch_slots(net, "after", given.slots)
if "." not in marks[3:]:
    demand_one_chain(net)
verdict(
    "." in marks[3:], "slots stay empty after the first three", "from the fourth slot on each has a block"
)
