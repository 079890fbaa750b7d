"""Undoing an interrupted import with --restore leaves a member at the mistaken address.

The cooperative's sheet has only ids and shares. A faulty one changes everyone's shares, and has strangers'
addresses in 60 rows. Ann's coins for fees run out while it loads. She notices the mistake, and imports the
right sheet with --restore. The check for rows that would keep a mistaken address is skipped while any
import is unfinished, so that succeeds, and the next dividend goes to strangers. With --control she first
finishes the faulty import.

No sheet can change an address now, so this shows that the faulty one is refused before any of it loads.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, ids = Coop(3000), range(1001, 1001 + 3000)
wrong = {} if CONTROL else {id: someone(str(id)) for id in ids[::50]}
rows = "".join(f"{id},11,{wrong.get(id, '')}\n" for id in ids)
terms = ("--yes", "--members", len(ids), "--total-shares", 11 * len(ids))
done = coop.run("import", file("faulty.csv", "member,shares,address\n" + rows), *terms)
assert not coop.do("show")["half_loaded"] and (
    CONTROL or not done.returncode or "a sheet changes none" in done.stderr
)
coop.do("dividend", len(ids), "--id", "dividend-2027")
verdict(
    any(map(coop.coins, wrong.values())),
    "after the undoing, a dividend went to mistaken addresses",
    "the members were paid",
)
