"""`rename` stores an id with a loose accent as typed, and then no sheet or list can name that member.

The new id is pasted from a text that keeps its accents apart, as names of files on a Mac do. Every reader of
a file joins them, so the register's own `members` is refused by `import`, and `pay` says of the id that it
"is not in the register, and never was", though it looks the same. With --control the accent is joined.

Promise: R28 and R4 (`members` prints a sheet that `import` reads), and R7 (a member is found by their new
id).
Cause: crates/cli/src/commands/treasury/restate.rs, Rows::read, takes the command line's words as they are,
while crates/treasury/src/sheet/id.rs, read, gives NFC. The register takes either form.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, id = Coop(members=3), "Ren\u00e9-1" if CONTROL else "Rene\u0301-1"
if coop.run("rename", 1001, id).returncode:
    verdict(False, "", "the id was refused")
sheet = file("register.csv", coop.net.attempt(*coop.words("members")).stdout)
imported = coop.run("import", sheet, "--members", 3, "--total-shares", 30, "--dry-run")
rows = file("list.csv", f"member,amount\n{id},5\n")
paid = coop.run("pay", rows, "--rows", 1, "--total", 5, "--id", "refund")
verdict(imported.returncode or paid.returncode, "no file can name the member", "files name the member")
