"""The commands do not warn of a like list while the first one is being paid, and every member is paid twice.

The refund has been proposed twice, under two ids, since the proposer was unsure of the first try. Bob
approves the first, which then runs for minutes. Carol finds the second in `treasury proposals`, reads it with
`approve --dry-run` and approves it. None of the three says "This pays AGAIN", as all do once the first has
landed, and as the console does already while it runs. With --control the first has landed when Carol looks,
and she heeds the warning.

Promise: the fix of F2341 (journal/bugs/like-list-is-paid-again-unwarned.md), that officers are told of "a
like list that is paid or under way", and that `treasury proposals` and `approve` warn of one. W12 has it for
the console.
Cause: crates/cli/src/commands/treasury/slips.rs, warning, looks only at `reader.dividends()`, and not at
`Ahead::payments`, as its neighbour refuse_respelt and `likeList` in web/client/board.ts do.
"""

from harness.case import CONTROL, broken, say, verdict
from harness.coop import Coop, file

MEMBERS = 3_000
coop = Coop(members=MEMBERS, sets=["block_units=500", "max_live=2"])
net = coop.net
(ann, _), (bob, _), (carol, _) = net.board(coop.at, 3, 2)
rows = file("refund.csv", "member,amount\n" + "".join(f"{1001 + i},1\n" for i in range(MEMBERS)))
refund = (rows, "--rows", MEMBERS, "--total", MEMBERS)
first, second = (coop.do("pay", *refund, "--id", it, key=ann)["proposal"] for it in ("refund", "refund-2027"))

payout = net.begin("running", *coop.words("approve", first), key=bob)
if CONTROL:
    net.ended(payout)
looks = [coop.run("proposals"), net.attempt(*coop.words("approve", second, "--dry-run"), key=carol)]
is_warned = any("AGAIN" in it.stdout + it.stderr for it in looks)
if not is_warned:
    if net.status(payout) != "running":
        broken("the first list ended too soon")
    approval = coop.run("approve", second, key=carol)
    is_warned = "AGAIN" in approval.stderr
got = coop.coins(coop.account(1001))
say("a member who is due 1 has", got)
verdict(got > 1 and not is_warned, "the list was paid twice, and no command warned", "Carol was warned")
