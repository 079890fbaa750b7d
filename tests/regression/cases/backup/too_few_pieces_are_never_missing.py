"""Blocks of which too few pieces are left are never reported as missing, and producers never become ready.

Three of four disks are lost with no backup. docs/tasks/backups.md says: "Find the missing heights in a
producer's log, or under `missing`". But one piece on the fourth disk counts as if it could give the segment.
So `missing` stays empty, the log names nothing, and the three stay rebuilding, with health 503. With
--control the fourth has lost its pieces too.
"""

from harness.case import CONTROL, say, until, verdict
from harness.gaps import lose_three_disks
from harness.loopback import http

net = lose_three_disks(keeps_pieces=not CONTROL)
is_told = until(lambda: net.get("/v1/holdings", 1)["missing"] or "forget" in net.whole_log(1), 90, 1)
say(net.states(), net.get("/v1/holdings", 1), net.log(1, 4))
say("block 1 gives", net.block(1, 1)[0], "and health", http(net.api(1) + "/v1/health?at=confirmed")[0])
verdict(not is_told, "nothing says which blocks are gone", "the missing blocks are named")
