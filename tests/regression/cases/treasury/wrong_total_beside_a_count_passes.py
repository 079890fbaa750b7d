"""A wrong total is no longer checked if its label has several words and the column of ids holds its number.

A row was lost from the sheet. Below a blank line stands `Summe Mitglieder,3`, under two members. The fix of
F428 takes the label for a member's name, and the row, having no address and no shares, then passes as a
note. A right total, `Summe Anteile,2,,30`, is refused as a member with no key. --control labels both rows
`Total`. A row of totals may be a member, so the right one loads only with the totals stated.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.net import Net

file, net = WORK / "members.csv", Net()
rows = ["Name,Member,Address,Shares", f"Ann Lee,1,{someone('ann')},10", f"Bob Cox,3,{someone('bob')},20"]
word = "Total" if CONTROL else "Summe"


def loads(*more: str, totals: tuple[str, ...] = ()) -> bool:
    file.write_text("\n".join([*rows, *more]) + "\n")
    return net.run("treasury", "create", file, *totals, as_typed=True).returncode == 0


lost = ",,,", f"{word} Mitglieder,3,,"
wrong = loads(*lost) or loads(*lost, totals=("--members", "3", "--total-shares", "30"))
right = loads(f"{word} Anteile,2,,30", totals=("--members", "2", "--total-shares", "30"))
verdict(wrong or not right, f"a wrong total loads: {wrong}; a right one loads: {right}")
