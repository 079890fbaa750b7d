"""The audit finds a violation in totals that `treasury totals` printed, once their former holder is back.

Ann, who is 1001, is paid and leaves. Dan joins under her id. The year's totals call her `1001 (former
holder)`, and the audit passes them. Then Ann comes back: the board gives Dan another id, and readmits her.
The same files now fail the audit, with a violation in `Books`. With --control she stays away.
Once she is paid again, the audit must refuse new totals that still call her a former holder.

Promise: P4, and audit.md: "The members' ids must be those of one moment", as these are.
Cause: `Naming::settle` (crates/audit/src/naming.rs) judges renames by any one revision, but the mark by
who has the id in the last state. be33da80 caused it: 0.6.0 passes its own totals.
"""

from harness.case import CONTROL, broken, say, verdict
from harness.coop import Coop, file

coop = Coop(settings=["chain.archive=true"])
coop.do("dividend", 300, "--id", "d27")
ann = coop.account(1001)
coop.do("import", file("leaves.csv", "member,shares\n1001,remove\n"), "--changes", "--leaving", 1)
coop.do("import", file("joins.csv", "member,shares,address\n1001,10,new\n"), "--changes")
books, totals = (file(f"{it}.csv", coop.run(it).stdout) for it in ("books", "totals"))


def passes() -> bool:
    files = ("--books", books, "--totals", totals)
    done = coop.net.attempt("audit", "--genesis", coop.net.dir / "genesis.json", *files)
    say("the audit exits with", done.returncode, [it for it in done.stdout.splitlines() if "found" in it])
    return done.returncode == 0


assert passes()
coop.do("rename", 1001, 3001)
if not CONTROL:
    coop.do("readmit", ann, "--shares", 10)
is_refused = not passes()
if not (is_refused or CONTROL):
    coop.do("dividend", 300, "--id", "d28")
    books, honest = file("books.csv", coop.run("books").stdout), coop.run("totals").stdout
    totals = file("totals.csv", honest)
    assert passes()
    totals = file("totals.csv", honest.replace("\n1001,", "\n1001 (former holder),"))
    if passes():
        broken("the audit passes totals that call a present member a former holder")
verdict(is_refused, "the audit finds a violation in honest totals", "the audit passes the totals")
