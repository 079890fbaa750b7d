"""A lone producer with little memory, for the cases in which a stranger fills that.

With --after-0.4.0 it first runs that release, which must die. The binary under test then takes over its home.
"""

import sys
import time
from typing import NoReturn

from harness.case import BINARY, CONTROL, broken, fourth_release, say, until, verdict
from harness.net import Net

AFTER_RELEASE = "--after-0.4.0" in sys.argv


class Capped(Net):
    def __init__(self, cap_bytes: int, block_time: str) -> None:
        super().__init__(
            block_time=block_time, binary=fourth_release() if AFTER_RELEASE else BINARY, start=False
        )
        self.cap_bytes = cap_bytes
        self.start_capped()
        assert self.ready(0) == "ready"

    def start_capped(self) -> None:
        self.start(0, "prlimit", f"--data={self.cap_bytes}", "--core=0")

    def survives(self, seconds: float) -> bool:
        deadline, peak = time.time() + seconds, 0
        while time.time() < deadline and self.alive(0):
            peak = max(peak, self.megabytes())
            time.sleep(0.01)
        say(
            f"peak {peak} MB.",
            self.states(),
            [it for it in self.whole_log(0).splitlines() if "alloc" in it][:1],
        )
        return self.alive(0)

    def judge(self, seconds: float, seconds_after_a_start: float) -> NoReturn:
        """Watches the producer once the stranger has acted, and gives the verdict."""
        deaths, is_alive = 0, self.survives(seconds)
        if AFTER_RELEASE:
            if is_alive and not CONTROL:
                broken("0.4.0 has not run out of memory")
            self.take_over(seconds_after_a_start)
        while not is_alive and (deaths := deaths + 1) < 3:
            self.start_capped()
            is_alive = self.survives(seconds_after_a_start)
        verdict(deaths, f"the producer ran out of memory at {deaths} starts in a row", "the chain goes on")

    def take_over(self, seconds: float) -> NoReturn:
        self.kill(0)
        self.binary = BINARY
        self.start_capped()
        is_ready = self.survives(seconds) and self.ready(0) == "ready"
        height = self.height() + 3
        if not (is_ready and self.reach(height, seconds=60)):
            verdict(True, "the home that 0.4.0 died on does not come back")
        self.stop()
        # The index by account runs every block again, and fails unless the root and receipts are the same.
        self.binary = fourth_release()
        self.start(0)
        history = f"/v1/accounts/{self.address()}/history?limit=1"
        agrees = until(lambda: self.get(history).get("height", 0) >= height, 180)
        say(
            f"0.4.0, with no limit, {'has' if agrees else 'has not'} run all {height} blocks again",
            self.log(0),
        )
        verdict(
            not agrees, "0.4.0 gets other roots or receipts", "the home is back, and 0.4.0 agrees with it"
        )
