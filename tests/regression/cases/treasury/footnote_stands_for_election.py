"""The file of candidates ends in a blank row and a note. A sheet of members would skip that, but the ballot
opens with the note as a candidate, and the board's proposal shows only a count. With --control there is no
note.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

NOTE = "As of 1 March 2027"
coop = Coop()
slate = file("candidates.csv", "candidate,town\nAda,Leeds\nBen,York\n" + ("" if CONTROL else f",\n{NOTE},\n"))
opened = (
    coop.run("ballot open", "--id", "board", "Who?", "--candidates", slate, "--candidate-count", 2).returncode
    == 0
)
stands = opened and NOTE in coop.do("ballot show", "--id", "board")["choices"]
verdict(stands, "a note below the table is a candidate", "only the candidates stand")
