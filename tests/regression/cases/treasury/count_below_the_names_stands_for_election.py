"""The count below a list of candidates becomes a candidate, if its figure has a cell of its own.

The manual says that a note or a count below the names is refused. The secretary's sheet ends with a blank
row, and then "Number of candidates" with the figure beside it, as a spreadsheet's count usually stands. The
election opens with that as a third candidate. With --control the figure is in the label's cell, which is
refused.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
count = "Number of candidates 2," if CONTROL else "Number of candidates,2"
names = file("names.csv", f"Candidate,Branch\r\nAda Obi,North\r\nBen Li,South\r\n,\r\n{count}\r\n")
if coop.run("ballot open", "--id", "board", "Who?", "--candidates", names, "--candidate-count", 2).returncode:
    verdict(False, "the count is refused")
choices = coop.do("ballot show", "--id", "board")["choices"]
verdict(len(choices) != 2, f"the election has the candidates {choices}")
