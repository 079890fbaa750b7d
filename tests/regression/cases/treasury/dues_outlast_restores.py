"""Seeded stories of a cooperative that pays by bank, told with the real commands.

They have the people of `intentions_outlast_mishaps`, and a bank that reads the real files, returns payments
and rejects files. It also answers second uploads, recalls, reverses and cancels, and its reports may have
free text, unlisted codes, wrong counts or no ids. Between any two steps of a payout, details are edited, the
register changes, and the chain is backed up or restored, which loses final blocks. Commands die. The model
demands that:

- nobody ever has more than their due, in coins and at the bank, and in the end everybody has just that;
- a file pays only what the board meant, and has the same bytes each time;
- whoever the bank has not paid is credited, or named to the treasurer;
- the pots and the totals for tax slips are right;
- no sound command is refused.

A seed's bit 1 gives it a board, bit 2 a bank in the United States, and bit 4 a chain that begins under
release 0.5.0. With --control no command dies and no chain is restored, and --short halves each story.
Numbers among the arguments are seeds.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness.case import BINARY, CONTROL, fifth_release, say, verdict
from harness.office import FaultError
from harness.operators import Operators
from harness.restores import Restores

ROUNDS = 1 if "--short" in sys.argv else 2


def fault_in(story: Restores) -> str:
    try:
        story.tell(ROUNDS)
    except FaultError as fault:
        say("\n".join([f"seed {story.seed} ends:", *story.terminal.transcript[-60:], str(fault)]))
        return f"seed {story.seed}: {fault}"
    say(f"seed {story.seed} ends well:", dict(story.terminal.counts))
    return ""


def story_of(seed: int) -> Restores:
    net = Operators(1, block_time="100ms", binary=fifth_release() if seed & 4 else BINARY)
    return Restores(net, seed, has_board=seed % 2 == 1, is_calm=CONTROL)


stories = [story_of(it) for it in [int(it) for it in sys.argv if it.isdigit()] or range(8)]
with ThreadPoolExecutor(len(stories)) as pool:
    faults = [it for it in pool.map(fault_in, stories) if it]
verdict(faults, f"a due was not kept: {faults}", "everybody has their due")
