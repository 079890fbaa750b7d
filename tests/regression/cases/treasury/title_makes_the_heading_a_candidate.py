"""Under the title "Candidates", the heading "Name" stands for election.

The secretary's sheet has a title, a blank row as the manual asks, and then the heading. The title is itself
a name for the column, so it is taken for the heading, and the true heading becomes the first candidate. If
the table begins with another column, that one's cells are the candidates. With --control the title is
"Board 2027".
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, wrong, title = Coop(), [], "Board 2027" if CONTROL else "Candidates"
for id, text in [
    ("board", f"{title}\r\n\r\nName\r\nAda Obi\r\nBen Li\r\n"),
    ("auditors", f"{title},\r\n,\r\nBranch,Name\r\nNorth,Ada Obi\r\nSouth,Ben Li\r\n"),
]:
    slate = ("--candidates", file("names.csv", text), "--candidate-count", 2)
    if not coop.run("ballot open", "--id", id, "Who?", *slate).returncode:
        choices = coop.do("ballot show", "--id", id)["choices"]
        wrong += [it for it in choices if it not in ("Ada Obi", "Ben Li")]
verdict(wrong, f"the elections have the candidates {wrong}", "only the names stand")
