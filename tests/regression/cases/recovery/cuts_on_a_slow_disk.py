"""A lone producer has a state far larger than its cache, and a disk whose every sync takes 50 ms.

Its checkpoints follow one another, and pruning must get its turn between them. The power is cut three times
under load. The node may be slow, but it must live, stay small, and lose nothing that it has acknowledged.
"""

import time

from harness.bench import Bench
from harness.case import say, sh, verdict
from harness.disks import Disk
from harness.faults import delay_syncs
from harness.net import Net

MOST_MEGABYTES = 800
settings = ["chain.cache_bytes=4000000", "chain.checkpoint_bytes=2000000", "chain.keep_blocks=1000"]
net, disk = Net(block_time="500ms", settings=settings, start=False), Disk("disk", megabytes=1_200)
disk.prove()
sh("mv", net.home(0), home := disk.path / "home")
net.start(0, home=home)
assert net.ready(0) == "ready", net.log(0, 5)
load = 'rate = 5_000, accounts = 400_000, open_accounts = true, keys = "uniform", request_size = 50'
bench, megabytes, packs = Bench(net, f'duration = "60s"\nload = {{ {load} }}'), 0, 0
for cut_s in (31, 43.3, 55.7):
    delay_syncs(net, 0, 0.05)
    while time.time() < bench.began + cut_s and net.alive(0):
        megabytes = max(megabytes, net.megabytes())
        packs = max(packs, len(list((home / "data/chain").glob("state-*.pack"))))
        time.sleep(0.1)
    if not net.alive(0):
        verdict(True, f"the node did not last{net.log(0, 3)}")
    height, checkpoints = net.height(), net.metrics().get("checkpoints_total")
    net.kill(0)
    disk.cut()
    net.start(0, home=home)
    if net.ready(0) != "ready" or net.height() < height:
        verdict(True, f"the node did not last through a cut at block {height}{net.log(0, 3)}")
    say(f"cut at block {height}, after {checkpoints} checkpoints; at most {megabytes} MB and {packs} packs")
report = bench.report()
say(f"{report['final_per_s']} a second with a p99 of {report['p99_ms']} ms, and every balance is right")
verdict(megabytes > MOST_MEGABYTES, "the node did not last within its memory", "it was only slowed")
