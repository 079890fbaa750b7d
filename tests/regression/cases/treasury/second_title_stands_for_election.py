"""Under a title "Candidates" with a second line or cell, headings and branches stand for election.

The secretary's sheet has its title, a blank row as the manual asks, and then the heading. The title is taken
for the heading unless it is one cell with the heading as the next row. So with "AGM 2027" below it the
branches are the candidates, and with the year beside it "Name" is one. With --control the title is "Board".
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, wrong, title = Coop(), [], "Board" if CONTROL else "Candidates"
for id, text in [
    ("board", f"{title},\r\nAGM 2027,\r\n,\r\nBranch,Name\r\nNorth,Ada Obi\r\nSouth,Ben Li\r\n"),
    ("auditors", f"{title},2027\r\n,\r\nName,Branch\r\nAda Obi,North\r\nBen Li,South\r\n"),
]:
    slate = ("--candidates", file("names.csv", text), "--candidate-count", 2)
    if not coop.run("ballot open", "--id", id, "Who?", *slate).returncode:
        choices = coop.do("ballot show", "--id", id)["choices"]
        wrong += [it for it in choices if it not in ("Ada Obi", "Ben Li")]
verdict(wrong, f"the elections have the candidates {wrong}", "only the names stand")
