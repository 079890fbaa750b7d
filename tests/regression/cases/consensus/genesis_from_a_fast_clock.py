"""The genesis is assembled on a laptop whose clock is 8 hours ahead. Every producer's clock is right.

The documented steps all succeed, and `genesis show` does not print the genesis's time. All producers are up
and linked, and no block comes for 8 hours. Neither the log, `/v1/health` nor `producers` names the cause.
`--control` assembles it on a right clock.
"""

import json
import re
from pathlib import Path

from harness.case import CONTROL, say, verdict
from harness.faults import set_clock, with_clock
from harness.operators import Operators


class FastLaptop(Operators):
    def command(
        self, *words: object, api: str = "", key: Path | None = None, as_typed: bool = False
    ) -> list[str]:
        clock = with_clock(0) if "assemble" in words else []
        return [*clock, *super().command(*words, api=api, key=key, as_typed=as_typed)]


set_clock(0, 0 if CONTROL else 8 * 3600)
net = FastLaptop(start=False)
for i in range(4):
    net.start(i)
has_blocks = net.reach(1, seconds=30)
assert all(map(net.alive, range(4))), net.states()
told = net.whole_log(0) + net.attempt("producers").stdout + json.dumps(net.get("/v1/health"))
say(told)
is_stuck = not has_blocks and not re.search("future|ahead|genesis's time", told)
verdict(is_stuck, "there is no block after 30 s, and nothing says why", "there are blocks, or a reason")
