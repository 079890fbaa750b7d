"""A hundred idle producers on eight cores make 7 blocks in 3 minutes.

They start on those cores, all at once. Give it quiet ones. The default is a smaller network with as little
processor time to spare: a round costs the square of the number of producers.
"""

import time

from harness.case import CONTROL, say, until, verdict
from harness.cores import demand_one_chain, options, start_on, take_cores, watch_slots
from harness.net import Net

given = options(producers=70, cores=4, slots=30)
count = 10 if CONTROL else given.producers
net, began = Net(count, block_time="2s", settings=["chain.archive=false"], start=False), time.time()
start_on(net, take_cores(given.cores))
is_up = until(lambda: net.height() >= 5, 120, 1)
say(f"{net.height()} blocks are final after {time.time() - began:.0f} s")
marks, _ = watch_slots(net, "then", given.slots)
if is_up and "." not in marks:
    demand_one_chain(net)
verdict(not is_up or "." in marks, "slots stay empty", "every slot has a block")
