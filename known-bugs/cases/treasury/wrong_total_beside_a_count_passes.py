"""A wrong total is no longer checked if its label has several words and the column of ids holds its number.

A row was lost from the sheet. Below a blank line stands `Summe Mitglieder,3`, under two members. The fix of
F428 takes the label for a member's name, and the row, having no address and no shares, then passes as a
note. A right total, `Summe Anteile,2,,30`, is refused as a member with no key. --control labels both rows
`Total`.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.net import Net

file, net = WORK / "members.csv", Net()
rows = ["Name,Member,Address,Shares", f"Ann Lee,1,{someone('ann')},10", f"Bob Cox,3,{someone('bob')},20"]
word = "Total" if CONTROL else "Summe"


def loads(*more: str) -> bool:
    file.write_text("\n".join([*rows, *more]) + "\n")
    return net.run("treasury", "create", file).returncode == 0


wrong, right = loads(",,,", f"{word} Mitglieder,3,,"), loads(f"{word} Anteile,2,,30")
verdict(wrong or not right, f"a wrong total loads: {wrong}; a right one loads: {right}")
