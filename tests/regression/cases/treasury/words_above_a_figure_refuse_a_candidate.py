"""Sound lists of candidates are refused for what a second column says, which is not to be read.

In one, the seats at large come first, and after a blank row those of ward 1. In another, the first candidate
is new and the second has served 1 year. In a third, one person below a blank row has the status "Candidate".
With --control each list has a third column or another word.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, refused = Coop(), []
town, status = (",Leeds", "Standing") if CONTROL else (",", "Candidate")
for id, text in [
    ("wards", f"Name,Ward,Town\nAda Obi,At large,\nBen Li,At large,\n,,\nCy Park,1{town}\nDi Shah,1{town}\n"),
    ("years", f"Name,Years served,Town\nAda Obi,new,\nBen Li,1{town}\nCy Park,4,\n"),
    ("status", f"Name,Status\nAda Obi,Sitting\nBen Li,Sitting\n,\nCy Park,{status}\n"),
]:
    slate = ("--candidates", file("names.csv", text), "--candidate-count", 4 if id == "wards" else 3)
    if coop.run("ballot open", "--id", id, "Who?", *slate).returncode:
        refused.append(id)
verdict(refused, f"the sound lists {refused} are refused", "each election is open")
