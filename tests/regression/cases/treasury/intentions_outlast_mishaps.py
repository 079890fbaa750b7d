"""Seeded stories of people who own keys and have intentions, told with the real commands.

Commands die and are run again, their transactions arrive late and twice, officers take mistakes back, and
sheets slip. Thieves try every lost key. The model knows only what people meant, and demands that:

- every key holds what was meant for it, so money reaches its person once;
- a tally counts the members' own votes, and no other;
- each subject stands as its latest word left it, whatever has arrived since;
- no sound command is refused, and no extra step is needed without a slip.

Odd seeds have a board. With --control, and with the seeds 0 and 1, nothing goes wrong. Numbers among the
arguments are other seeds.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from blake3 import blake3

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import SPIN, module
from harness.net import Net
from harness.office import FaultError
from harness.stories import Story

ROUNDS = 2
net = Net(block_time="100ms")
codes = {
    WORK / f"{blake3(it).hexdigest()}.wasm": it for it in (module(f"(memory {n}) {SPIN}") for n in (1, 2))
}
for file, code in codes.items():
    file.write_bytes(code)


def fault_in(story: Story) -> str:
    try:
        story.begin(list(codes))
        story.tell(ROUNDS)
    except FaultError as fault:
        say("\n".join([f"seed {story.seed} ends:", *story.terminal.transcript[-25:], str(fault)]))
        return f"seed {story.seed}: {fault}"
    say(f"seed {story.seed} ends well:", dict(story.terminal.counts))
    return ""


seeds = [int(it) for it in sys.argv if it.isdigit()] or range(6)
stories = [Story(net, it, has_board=it % 2 == 1, is_calm=CONTROL or it < 2) for it in seeds]
with ThreadPoolExecutor(len(stories)) as pool:
    faults = [it for it in pool.map(fault_in, stories) if it]
verdict(faults, f"an intention was not kept: {faults}", "every intention was kept")
