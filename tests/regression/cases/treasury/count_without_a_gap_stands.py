"""A count just below the candidates, or a note with a cell beside it, stands for election.

The manual says that a note or a count below the names is refused. That holds only if a blank row sets it
apart, and its second cell is empty or the very count. So "Number of candidates,2" in the next row becomes a
candidate, and so does "Seats,1" below a blank row. With --control each list ends with the count below a blank
row.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, wrong = Coop(), []
for id, end in [("board", "Number of candidates,2"), ("auditors", ",\r\nSeats,1")]:
    end = ",\r\nNumber of candidates,2" if CONTROL else end
    names = file("names.csv", f"Candidate,Branch\r\nAda Obi,North\r\nBen Li,South\r\n{end}\r\n")
    if not coop.run(
        "ballot open", "--id", id, "Who?", "--candidates", names, "--candidate-count", 2
    ).returncode:
        wrong += coop.do("ballot show", "--id", id)["choices"][2:]
verdict(wrong, f"the elections have the candidates {wrong}", "both lists are refused")
