"""Shortening the block time records a halt that never was, so a vote cast after the deadline counts.

Blocks go from 6 s to 300 ms. The last old slot is whole, so the first new block comes 6 s after its parent,
on time. That gap is judged by the new block time, and is recorded as a halt. A ballot whose deadline lies in
that slot stays open for 6 s more. With --control the operators change the price instead.
"""

import time
from datetime import UTC, datetime

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict
from harness.changing import Changing
from harness.net import ballot

net = Changing(1)
treasury = net.treasury(sheet([("ann", net.owner, 1)]))["treasury"]
assert net.change("--set", "block_time_ms=6000") and net.reach(net.height() + 1)
closes = int(time.time()) + 26
when = datetime.fromtimestamp(closes, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
net.json(*ballot(treasury, "open", "merge", "Merge?", "--closes", when))
assert net.change("--set", "unit_price=2" if CONTROL else "block_time_ms=300")
assert time.time() < closes, time.time() - closes
time.sleep(closes + 2 - time.time())
say(f"ann votes {time.time() - closes:.1f} s after the deadline")
done = net.run(*ballot(treasury, "vote", "merge", "yes"))
verdict(done.returncode == 0, "a late vote counts, though no slot was missed", "the late vote is refused")
