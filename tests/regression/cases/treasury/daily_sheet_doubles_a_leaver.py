"""`import --changes` takes a leaver whose id has lost its zeros for a newcomer.

Member 00417 leaves with 450 coins in their account, and comes back. The spreadsheet saves their id as 417. A
whole sheet is refused for that, but the registrar's sheet of changes makes a second member with an empty
account. Their statement and tax slip are split, and lists refuse the id from then on. With --control the id
keeps its zeros.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop, file

coop = Coop(members=1)
coop.do("import", file("joins.csv", "member,shares\n00417,10\n"), "--changes")
account, (registrar, registrar_at) = coop.account("00417"), coop.net.officer()
coop.do("appoint", registrar_at, "--registrar", "--changes-a-day", 100, "--shares-a-day", 5000)
coop.do("dividend", 900, "--id", "spring")
coop.do("import", file("leaves.csv", "member,shares\n00417,remove\n"), "--changes", key=registrar)
id = "00417" if CONTROL else "417"
done = coop.run("import", file("back.csv", f"member,shares\n{id},10\n"), "--changes", key=registrar)
is_split = done.returncode == 0 and coop.account(id) != account
if is_split:
    coop.do("dividend", 100, "--id", "autumn")
    coop.run("totals")
    coop.run("pay", file("list.csv", "member,amount\n417,5\n"), "--id", "refund", "--rows", 1, "--total", 5)
say("the member has a second account:", is_split)
verdict(is_split, "a leaver's id without its zeros made a new member", "the row was refused")
