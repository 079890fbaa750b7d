"""The manual's recovery begins the chain again at block 0, while the restored producer is still replaying.

Four producers of the fast profile run a long call, and a follower keeps a continuous backup. All disks are
lost. As docs/tasks/backups.md allows, one producer is restored, which "is enough to save every block and
balance". Then all four are started with --trust-disk at the same moment, the restored one first. `restore`
has run the blocks since the backup's state, but has saved only that state, so the start runs them all again
before it opens its port. The three empty ones are a majority. They go on from block 0, and prove a balance
of 0 for an account that was paid. With --control there is no long call, so the replay is short.
"""

import shutil

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.modules import SPIN, module
from harness.runbook import restart

net = Changing(4, 1, "300ms", sets=["block_units=1000000"], start=False)
place, payee = WORK / "continuous", someone("payee")
net.back_up_to(4, place)
net.up()
net.json("transfer", payee, 5)
assert net.reach(70)
if not CONTROL:
    terms = ("--input", "", "--max-units", 10**10, "--tip", "0.000001")
    net.begin("running", "contract", "call", net.deploy(module(SPIN)), "main", *terms)
wait_for(lambda: net.metrics(4).get("backup_height", 0) > 270, 300, "the backup")
net.kill(*range(5))
for i in range(5):
    shutil.rmtree(net.home(i) / "data")
net.restore(0, place)
made = restart(net, range(4))
assert net.ready(1, 120) == "ready" and net.reach(made["height"] + 2, 1)
said = net.run("balance", payee, "--genesis", net.genesis, "--committee", made["committee"], api=net.api(1))
until(lambda: not net.alive(0) or net.get("/v1/status").get("ready"), 90)
say(net.states()[:4], net.log(1, 4), net.log(0, 3))
assert said.returncode == 0
verdict(
    "5.000000" not in said.stdout, "the chain began again, without a final payment", "the payment is kept"
)
