"""A candidate is refused as "a note or a count", because her district's number is the count of those above.

The secretary's list has a name and a district in each row, and a blank row between the districts. District 1
has two candidates, so the first of district 2 looks like their count, although more names follow her. With
--control district 1 has three.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
first = "Ada Obi,1\r\nBen Li,1\r\n" + "Eve Roy,1\r\n" * CONTROL
names = file("names.csv", f"Name,District\r\n{first},\r\nCy Park,2\r\nDi Shah,2\r\n")
done = coop.run(
    "ballot open", "--id", "board", "Who?", "--candidates", names, "--candidate-count", 4 + CONTROL
)
verdict(done.returncode, "a sound list of candidates is refused", "the election is open")
