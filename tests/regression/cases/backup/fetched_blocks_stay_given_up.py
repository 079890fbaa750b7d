"""The producers give up a segment. A backup brings it back to one, and the others fetch their pieces. When it
is lost a second time, those report nothing as missing. With --control it had not been given up.
"""

from harness.case import CONTROL, WORK, until, verdict, wait_for
from harness.operators import Operators

net = Operators(4, block_time="30ms", settings=["chain.keep_blocks=64"])


def is_loss_reported() -> bool:
    """Deletes the first segment everywhere."""
    wait_for(lambda: all(net.get("/v1/status", i)["first_height"] > 130 for i in range(4)))
    net.stop()
    for i in range(4):
        for file in net.files(i, "*-000000000*"):
            if file.name.split("-")[1] == "000000000":
                file.unlink()
    for i in range(4):
        net.start(i)
    return bool(until(lambda: net.get("/v1/holdings").get("missing"), 60))


assert net.reach(200)
net.json("backup", "--home", net.home(0), WORK / "old")
assert is_loss_reported()
if not CONTROL:
    net.forget_missing(*range(4))
note = net.home(0) / "data/chain/forgotten"
before = None if CONTROL else note.read_bytes()
net.stop(1)
net.json("restore", "--home", net.home(1), WORK / "old")
net.start(1)
wait_for(lambda: net.files(0, "piece-000000000-?"), 90, "the piece's return")
until(lambda: CONTROL or note.read_bytes() != before, 30)
verdict(not is_loss_reported(), "a second loss of the same blocks is not reported", "the loss is reported")
