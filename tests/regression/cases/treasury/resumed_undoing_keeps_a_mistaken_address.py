"""Undoing an interrupted import with --restore finishes it instead, and keeps its mistaken address.

The cooperative's sheet has only ids and shares. This year's admits 3,000 members, but a faulty copy also has
a stranger's address in the first member's row. Ann's coins for fees run out while that loads. She notices
the mistake, and imports the right sheet with --restore. All that is left to load is the same in both, so the
command takes it for a resumption and skips the check for rows that would keep a mistaken address. The next
dividend goes to the stranger. With --control she first finishes the faulty import.

No sheet can change an address now, so this shows that the faulty one is refused before any of it loads.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, ids = Coop(3010), range(1001, 1001 + 3010)
wrong = {} if CONTROL else {id: someone(str(id)) for id in ids[:1]}
rows = "".join(f"{id},11,{wrong.get(id, '')}\n" for id in ids)
terms = ("--yes", "--members", len(ids), "--total-shares", 11 * len(ids))
done = coop.run("import", file("faulty.csv", "member,shares,address\n" + rows), *terms)
assert not coop.do("show")["half_loaded"] and (
    CONTROL or not done.returncode or "a sheet changes none" in done.stderr
)
coop.do("dividend", len(ids), "--id", "dividend-2027")
verdict(
    any(map(coop.coins, wrong.values())),
    "after the undoing, a dividend went to the mistaken address",
    "the members were paid",
)
