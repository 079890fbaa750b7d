"""A dividend whose proposal lapses with a change of the board silently takes a new record date.

The clerk proposes the year's dividend. One member then leaves and another joins, and one officer is replaced,
as after a general meeting. That lapses the proposal, so the clerk runs the very same command again, with the
same --id, and the board approves. Nothing says that it now goes by other members. The leaver gets nothing,
and the joiner is paid. With --control the board stays as it is.

Promise: docs/reference/treasury.md, "A proposal keeps its record date even if it lapses and is proposed again
... For a later date, revoke every approval and use a new --id", where a change of officers is the first cause
of a lapse. Cause: contracts/treasury-core/src/approvals.rs, Approvals::decide, keeps a record date under the
proposal's id, which includes the board's term, so the new term finds none.
crates/cli/src/commands/treasury/pay.rs, check_record_date, also looks only in the present term, although
`order_of` can look in the earlier ones.
"""

import json

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=3)
net, leaver = coop.net, coop.account(1002)
clerk, clerks_address = net.officer()
coop.do("appoint", clerks_address, "--clerk")
(ann, anns), (bob, bobs), _ = net.board(coop.at, 3, 2)
dividend = ("dividend", 900, "--id", "dividend-2027")

coop.do(*dividend, key=clerk)
today = file("today.csv", "member,shares,address\n1002,remove,\n2001,10,new\n")
for officer in (ann, bob):
    counts = ("--members", 3, "--total-shares", 30, "--leaving", 1, "--yes")
    coop.do("import", today, "--changes", *counts, key=officer)
if not CONTROL:
    daves = net.officer()[1]
    for officer in (ann, bob):
        coop.do("officers", anns, bobs, daves, "--threshold", 2, key=officer)
again = net.attempt("--json", *coop.words(*dividend), key=clerk)
say("the same command again:", again.stderr, again.stdout)
if again.returncode:
    verdict(False, "", "the command refuses to move the record date")
for officer in (ann, bob):
    coop.run("approve", json.loads(again.stdout)["proposal"], key=officer)
got = {"leaver": coop.coins(leaver), "joiner": coop.coins(coop.account(2001))}
verdict(got != {"leaver": 300, "joiner": 0}, f"the record date has moved: {got}", "the record date stayed")
