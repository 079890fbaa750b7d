"""Cancelling a mistaken ballot's opening lapses the corrected one, if their question is long.

While a tally runs, Ann proposes a ballot and forgets a choice. She proposes it again with that choice, which
is another proposal, and cancels the first. The second then fails as lapsed, since the chain keeps only 128
bytes of what was cancelled. With --control the question is short.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, verdict
from harness.net import Net, ballot

LONG = (
    "Which of these firms shall the cooperative appoint as its auditor for the financial years 2027 to 2029, "
    "as rule 41 requires?"
)
net = Net(sets=["block_units=250", "max_live=10"])
treasury = net.treasury(sheet(crowd(4000)))["treasury"]
net.json(*ballot(treasury, "open", "first", "Agreed?"))
net.json(*ballot(treasury, "close", "first"))
(ann, _), (bob, _) = net.board(treasury, 2, 2)
net.begin("running", *ballot(treasury, "tally", "first"), key=bob)
opening = ballot(
    treasury, "open", "agm", "Which?" if CONTROL else LONG, "--choice", "Abel", "--choice", "Bell"
)
mistaken = net.begin("waiting", *opening, key=ann)
corrected = net.begin("waiting", *opening, "--choice", "Cole", key=ann)
net.json("cancel", mistaken, key=ann)
failure = net.ended(corrected).get("failure")
say("the corrected proposal's failure:", failure and failure["message"])
verdict(failure, "a cancel lapsed another proposal", "the corrected proposal stands")
