"""A restart that is made again after a restore takes the first restart's pledges, and the chain stays down.

Three of five producers restart the chain, and then lose their disks. Their only backup is from before the
restart, so they do as docs/tasks/emergency-restart.md says: "Move `restarts` aside in every home, restore,
and restart the chain again." `sign` refuses to overwrite the earlier pledge, so each names a new file, and
step 5, `accept ... *.pledge`, then has both. The two restarts have one hash, so `accept` says "A majority has
signed it", and saves locks on a block that is gone. No block is made. `accept` with only the new pledges says
the same and changes nothing. With --control the old pledges are deleted first.
"""

import shutil

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing

net, stayers = Changing(5, block_time="100ms"), [0, 1, 2]
assert net.reach(1)
net.json("backup", "--home", net.home(0), WORK / "backup")
assert net.reach(net.height() + 120)
net.kill(3, 4)
net.stop(*stayers)
hash = net.restart_without(stayers, 3, 4)


def goes_on(trust_disk: bool = False) -> bool:
    """Runs the stayers, and says whether they make blocks final."""
    for i in stayers:
        net.start(i, trust_disk=trust_disk)
    wait_for(lambda: net.metrics().get("producer"))
    confirmed = net.metrics()["confirmed_height"]
    is_final = until(lambda: net.height() > confirmed + 3, 22)
    say(net.states()[:3], net.log(0, 2))
    net.kill(*stayers)
    return is_final


def accept(pattern: str) -> None:
    for i in stayers:
        words = ("chain", "restart", "accept", "--home", net.home(i), "--hash", hash)
        done = net.attempt(*words, *sorted(net.dir.glob(pattern)))
        say("accept", pattern, "says", (done.stdout + done.stderr).strip())


assert goes_on()
for i in stayers:
    shutil.rmtree(net.home(i) / "data")
    (net.home(i) / "restarts").rename(net.home(i) / "restarts.aside")
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
wait_for(lambda: all(net.metrics(i).get("voting") for i in stayers))
net.stop(*stayers)
for file in net.dir.glob("*.pledge") if CONTROL else []:
    file.unlink()
for i in stayers:
    terms = ("--without", "node3", "node4", "--hash", hash, "--out", net.dir / f"{hash[:8]}-{i}-2.pledge")
    net.json("chain", "restart", "sign", "--home", net.home(i), *terms)
accept("*.pledge")
if not (is_up := goes_on()):
    accept("*-?-2.pledge")
    is_up = goes_on()
if not is_up:
    say("with --trust-disk it goes on:", goes_on(trust_disk=True))
verdict(not is_up, "the chain stays down, even after the right pledges are accepted", "the chain goes on")
