"""The tax slips give one member's income under the id of another.

A cooperative renumbers its members during the year, with `treasury rename`: Ann, who was 1001, becomes 2001,
and Bob, who was 1002, becomes 1001. Before that, a list has paid Ann 100 and Bob 7. At the year's end
`totals` prints Ann's 100 under 1001, which is Bob's id, and has no row for 2001. Once Bob has been paid
again, it prints two rows for 1001. The treasurer's own records know members by their ids, so Bob's slip gets
Ann's income. Only the column `number` differs, which no member or sheet knows, and nothing warns of it. With
--control the renumbering comes before the first list.

Promise: R7 (dividends follow a member through `rename`), and docs/reference/treasury.md, "`totals` prints
each member's sums for their tax slips".
Cause: crates/treasury/src/totals.rs, MemberTotals::add, keeps the id that a member had on the record date of
their last payout, and crates/cli/src/commands/treasury/year.rs, totals, never asks the register for the
present one.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=3)


def pay(id: str, amounts: dict[int, int]) -> None:
    rows = file("list.csv", "member,amount\n" + "".join(f"{who},{it}\n" for who, it in amounts.items()))
    counts = ("--rows", len(amounts), "--total", sum(amounts.values()))
    coop.do("pay", rows, "--id", id, *counts, "--latest-holders")


if not CONTROL:
    pay("spring", {1001: 100, 1002: 7})
coop.do("rename", 1001, 2001)
coop.do("rename", 1002, 1001)
if CONTROL:
    pay("spring", {2001: 100, 1001: 7})
pay("autumn", {1001: 5})

if coop.run("totals").returncode:
    verdict(False, "", "the command refuses to print ids that have passed on")
slips = sorted((it["member"], float(it["amount"])) for it in coop.table("totals"))
say("Ann is 2001 and got 100. Bob is 1001 and got 12")
verdict(slips != [("1001", 12), ("2001", 100)], f"the slips are {slips}", "each slip has its member's id")
