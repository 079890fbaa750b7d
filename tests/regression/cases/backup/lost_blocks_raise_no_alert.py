"""A chain has lost final blocks, its only producer knows that, and neither its health nor any alert shows it.

The file of one old segment is lost. The producer answers 410 for those blocks, lists them as missing and
counts them in `marrowgate_lacking_segments`. But it is ready and healthy, and no rule of deploy/alerts.yml
reads that metric. So nobody is told while a backup could still bring them back. --control keeps the file.
"""

from harness.case import CONTROL, ROOT, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(1, block_time="50ms", settings=["chain.keep_blocks=16"])
assert net.reach(400)
net.stop()
for file in [*net.files(0, "whole-*"), *net.files(0, "piece-*")][1:2] * (not CONTROL):
    say("lost:", file.name)
    file.unlink()
net.start(0)
net.ready(0)
until(lambda: net.get("/v1/holdings").get("missing"), 10)
block, health, metrics = net.block(100), http(net.api(0) + "/v1/health"), net.metrics()
say("block 100:", str(block)[:130], "missing:", net.get("/v1/holdings").get("missing"), net.log(0))
say("health:", health[0], {name: metrics[name] for name in ("ready", "lacking_segments", "final_margin")})
is_watched = (
    "lacking_segments" in (rules := (ROOT / "deploy" / "alerts.yml").read_text()) or "missing_" in rules
)
is_silent = health[0] == 200 and metrics["ready"] == 1 and not is_watched
verdict(
    block[0] != 200 and is_silent, "final blocks are lost, and nothing alerts", "nothing is lost unnoticed"
)
