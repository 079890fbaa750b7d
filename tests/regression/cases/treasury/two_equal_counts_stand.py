"""Two counts below the candidates stand for election, if they are equal.

The secretary's list has a name and a member's number in each row. Below a blank row she has noted that there
are 3 nominations for 3 vacancies. The two equal figures pass for the number of a district, so both labels
become candidates, though the manual says that a count is refused. With --control there are 2 vacancies.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, people = Coop(), "Ada Obi,1001\r\nBen Li,1002\r\nCy Park,1003\r\n"
names = file("names.csv", f"Name,Member\r\n{people},\r\nNominations,3\r\nVacancies,{3 - CONTROL}\r\n")
if coop.run("ballot open", "--id", "board", "Who?", "--candidates", names, "--candidate-count", 3).returncode:
    verdict(False, "the counts are refused")
choices = coop.do("ballot show", "--id", "board")["choices"]
verdict(len(choices) > 3, f"the election has the candidates {choices}", "only the names stand")
