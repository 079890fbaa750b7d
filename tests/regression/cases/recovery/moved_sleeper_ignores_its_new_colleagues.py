"""A producer that was once moved with --trust-disk never rejoins, if its colleagues were replaced meanwhile.

Three stopped homes are moved, and started once with --trust-disk. No block is lost. One is then off while the
other two are replaced. Its operator lists both newcomers in `peers.seeds`, by host name, while they advertise
their IP addresses. It links to both, believes neither, and does not say why. With --control the homes were
never moved. With --exact the seeds are spelled as advertised, and with --unlisted they stay as they were.
With --paused they are exact, but the producer was only paused, and has not read them. One newcomer then
fails, so the chain stands still although a majority is linked.
"""

import shutil
import signal
import sys

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.changing import Changing
from harness.runbook import restart

net, sleeper = Changing(3, 2, "200ms"), 2
is_paused = "--paused" in sys.argv
assert net.reach(3)
if not CONTROL:
    net.stop(0, 1, 2)
    for i in range(3):
        data = net.home(i) / "data"
        shutil.copytree(data.rename(net.home(i) / "moved"), data)
    restart(net, range(3), followers=(3, 4))
    assert all(net.whole(i) for i in range(3))
assert net.reach(net.height() + 10, sleeper)
net.signal(signal.SIGSTOP, sleeper) if is_paused else net.stop(sleeper)
for newcomer in 3, 4:
    assert net.change("--add", net.home(newcomer) / "card.json")
    wait_for(lambda: net.metrics(newcomer).get("voting") == 1)  # noqa: B023
for leaver in 0, 1:
    assert net.change("--remove", f"node{leaver}", via=3) and net.reach(net.height(3) + 10, 3)
    net.stop(leaver)
if "--unlisted" not in sys.argv:
    host = "127.0.0.1" if is_paused or "--exact" in sys.argv else "localhost"
    net.rewrite(sleeper, "seeds", f"seeds = {[f'{host}:{net.port + 2 * i + 1}' for i in (3, 4)]}")
height = net.height(3)
if is_paused:
    net.kill(4)
    net.signal(signal.SIGCONT, sleeper)
else:
    net.start(sleeper)
is_back = until(lambda: net.height(sleeper) >= height and net.metrics(sleeper).get("voting") == 1, 45)
say(net.states(), "peers:", net.get("/v1/status", sleeper).get("peers"), net.log(sleeper, 6))
verdict(not is_back, "a producer is linked to all its colleagues, and never catches up", "it votes again")
