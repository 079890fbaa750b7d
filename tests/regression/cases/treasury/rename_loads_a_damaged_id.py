"""`rename --file` gives a member an id that a spreadsheet has damaged, although a sheet with it is refused.

The members get numbers of 12 digits, which the spreadsheet saves in its short form. With --control it saves
all digits.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, new = Coop(), "123456789012" if CONTROL else "1.23457E+11"
done = coop.run("rename", "--file", file("numbers.csv", f"member,new\n1001,{new}\n"), "--rows", 1)
assert done.returncode == 0 or not CONTROL
ids = [it["member"] for it in coop.table("dividend", 30, "--dry-run")]
assert len(ids) == 3
verdict(any("E+11" in it for it in ids), "a member has an id that has lost its digits", "no id is damaged")
