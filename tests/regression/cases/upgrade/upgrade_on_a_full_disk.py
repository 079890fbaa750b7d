"""An upgrade by the changelog's steps does not get through on a full disk with a log of over 300 MB, and
often no setting frees it afterwards.

docs/internals/history.md: the old receipt index's room "is enough for a log of 300 MB with 4 producers". But
a home of 0.1.0 with default settings becomes an archive with a window of 4 GiB, so it writes wholes, pieces
and a new index into that room and may delete nothing. It stops with status 1. The operator then does what the
log and the documents say, and lowers `keep_blocks` and `window_bytes` and turns `archive` off. Often that
frees nothing either: no segment has been shared yet, and each start dies on a new write before one is.

Right: the producer comes back, if need be with the room that it asks for before it changes anything.
Wrong: it exits with status 1 at every start with its own settings.

--control leaves the disk room.
"""

import shutil
import subprocess
import time

from harness.case import BINARY, CONTROL, first_release, say, spawn, until, verdict
from harness.disks import grow, move_to_small_disk, room_asked_for
from harness.operators import Operators

net = Operators(4, block_time="100ms", settings=["process.threads=2"], binary=first_release(), start=False)
# A later move would make the data a copy, which the other producers would wait for.
data = net.home(3) / "data"
move_to_small_disk(data, "size=1g")
net.up()
(net.dir / "load.toml").write_text(
    "seed = 1\n[network]\nproducers = 4\n"
    "[load]\nrate = 18000\naccounts = 20000\nsenders = 2000\nrequest_size = 200\n"
)
bench = spawn(
    *net.command("bench", net.dir / "load.toml", "--duration=400s", api=net.api()),
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def log_bytes() -> int:
    return sum(it.stat().st_size for it in net.files(3, "blocks-*"))


assert until(lambda: log_bytes() > 340e6, 400, 1)
bench.kill()
time.sleep(2)
net.stop()
if not CONTROL:
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used}", data], check=True)
say(f"producer 3 has a log of {log_bytes() // 10**6} MB, and {shutil.disk_usage(data).free // 10**6} MB free")

net.binary = BINARY
for i in range(3):
    net.start(i)


def comes_back(label: str) -> bool:
    for _ in range(4):
        net.start(3)
        if net.whole(3, 40) and not until(lambda: not net.alive(3), 3):
            break
        net.kill(3)
        time.sleep(5)
    say(f"{label}: {net.state(3)}", net.log(3))
    return net.alive(3)


net.start(3)
if net.ready(3, 10) == "exit 1" and (asked := room_asked_for(net, 3)):
    say(f"it asks for {asked >> 20} MiB")
    if (data / "FORMAT").read_text() != "1\n" or not list((data / "history").iterdir()):
        verdict(True, "the upgrade fails on the full disk, and has changed the home")
    grow(data, asked)
net.kill(3)
if comes_back("with the settings as they were"):
    verdict(False, "", "the upgrade gets through")
for name, value in ("keep_blocks", 10), ("window_bytes", 1), ("archive", "false"):
    net.set(3, name, value)
verdict(
    True,
    "the upgrade fails on the full disk, and "
    + (
        "gets through only with other settings"
        if comes_back("keeping as little as it can")
        else "no setting brings the node back"
    ),
    "",
)
