"""After a restore, `marrowgate bench` and the Rust client's streams from a height are refused for good.

A lone producer is restored from a backup with --trust-disk, which declares a loss. Much later its operator
runs the bench against it. The bench reads the node's height, and opens a stream from there. The node takes
that height for one of the first timeline, and answers 400 for ever.

The promise is that the bench runs a load against running nodes, and checks it (docs/internals/bench.md). The
cause is 8778e861. A bare height above the base now needs `timeline=`, but `Follower::connect` in
client/src/events.rs never sends that, though the client knows it. So `events(height)` cannot work on such a
chain, even for a height that the same client has just read. The bench passes bare heights in
bench/src/watch.rs and senders.rs. Release 0.6.0 passes. With --control the node only starts again.
"""

import subprocess

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.operating import lose_disks

net = Net()
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "backup")
net.stop()
if not CONTROL:
    lose_disks(net)
    net.restore(0, WORK / "backup")
net.start(0, trust_disk=not CONTROL)
wait_for(lambda: net.metrics(0).get("voting") and net.get("/v1/status").get("ready"))
assert net.reach(net.height() + 10)

load = "rate = 20, accounts = 50, senders = 10"
(WORK / "s.toml").write_text(f'seed = 1\nnetwork = {{ producers = 1 }}\nduration = "4s"\nload = {{ {load} }}')
try:
    done = subprocess.run(net.command("bench", WORK / "s.toml"), capture_output=True, text=True, timeout=60)
    say("exit", done.returncode, done.stderr[-600:], done.stdout[-1200:])
    fails = done.returncode != 0
except subprocess.TimeoutExpired as late:
    say("a load of 4 s has not ended in 60 s:", (late.stderr or b"")[-600:])
    fails = True
verdict(fails, "the bench fails on a healthy chain that was once restored", "the bench passes")
