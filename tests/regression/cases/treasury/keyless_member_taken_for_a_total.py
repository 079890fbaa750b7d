"""A member who has no key yet is dropped in silence, if her name has a word for "total" in some language.

Suma Rao has an id and shares, and a blank address. Her shares happen to be the sum of the rows above, as
for the second member where all hold the same. The row passes as a subtotal. --control calls her Uma.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

file, net = WORK / "members.csv", Net()
name = "Uma Rao" if CONTROL else "Suma Rao"
rows = [f"Ann Lee,1,{someone('ann')},10", f"{name},2,,10", f"Bob Cox,3,{someone('bob')},10"]
file.write_text("\n".join(["Name,Member,Address,Shares", *rows]))
without, whole = (net.run("treasury", "create", file, *totals(it, 10 * it)).returncode == 0 for it in (2, 3))
verdict(without or not whole, "a member was dropped", "her row is a member's")
