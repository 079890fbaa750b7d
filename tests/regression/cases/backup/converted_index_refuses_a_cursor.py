"""A converted index refuses a cursor that it gave out itself, once that block is given up.

The conversion writes no stamps, even for the blocks that it can read. A client keeps a cursor. Its block is
lost later, and given up. The index still has every entry, but the cursor gets 410 for ever, and the client
never sees the next payment. With --control no segment is lost before the upgrade, so nothing is converted.
"""

from harness.addresses import someone
from harness.case import CONTROL, fourth_release, say, until, verdict
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())


def lose(segment: int) -> None:
    net.stop(0)
    net.files(0, f"whole-{segment:09}")[0].unlink()
    net.up()
    net.forget_missing(0)


assert net.reach(300)
net.json("transfer", someone("ann"), 5)
assert net.reach(1100)
if not CONTROL:
    lose(1)
net.upgrade()
assert net.reach(2100)
history = f"{net.api(0)}/v1/accounts/{someone('ann')}/history"
page = http(history)[1]
lose((page["entries"][0]["height"] - 1) // 64)
net.json("transfer", someone("ann"), 6)
assert until(lambda: len(http(history)[1].get("entries", [])) == 2, 30)
status, rest = http(f"{history}?cursor={page['cursor']}", timeout=15)
say("from", page["cursor"], "it answers", status, str(rest)[:200])
verdict(status != 200, "the archive refuses its own cursor", "the cursor goes on")
