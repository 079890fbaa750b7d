"""Undoing an import that has stopped half way, with --restore, leaves members at the mistaken addresses.

The cooperative's sheet has only ids and shares. Ann imports another file by mistake, which moves the members,
and it stops when her coins for fees run out. She then imports the right sheet with --restore. By the manual
it must state the address of each member whom an import has moved, but that check is left out while any import
is unfinished. It succeeds, and the next dividend goes to the mistaken addresses. With --control the mistaken
import runs to its end, and the same sheet is refused.

No sheet can change an address now, so this shows that the faulty one is refused before any of it loads.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, ids = Coop(600), range(1001, 1001 + 600)
wrong = {} if CONTROL else {id: someone(str(id)) for id in ids}
rows = "".join(f"{id},11,{wrong.get(id, '')}\n" for id in ids)
terms = ("--yes", "--members", len(ids), "--total-shares", 11 * len(ids))
done = coop.run("import", file("faulty.csv", "member,shares,address\n" + rows), *terms)
assert not coop.do("show")["half_loaded"] and (
    CONTROL or not done.returncode or "a sheet changes none" in done.stderr
)
coop.do("dividend", len(ids), "--id", "dividend-2027")
verdict(
    any(map(coop.coins, wrong.values())),
    "after the undoing, 600 dividends went to mistaken addresses",
    "the members were paid",
)
