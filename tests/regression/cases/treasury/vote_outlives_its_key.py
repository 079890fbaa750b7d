"""A vote stays counted after the board has said that its key was never the member's.

A stranger's key is in Ada's row, and votes. The treasurer corrects the row before the ballot closes. With
--control he corrects it first.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net

net = Net(block_time="100ms")
(key, strangers), (bens_key, bens) = net.user(), net.user()
treasury = net.treasury(sheet([("ada", strangers, 90), ("ben", bens, 10)]))["treasury"]
ballot = (treasury, "--id", "agm")
net.json("treasury", "ballot", "open", *ballot, "Sell the mill?")
net.json("treasury", "ballot", "vote", *ballot, "no", key=bens_key)
vote = ("treasury", "ballot", "vote", *ballot, "yes")
assert CONTROL or net.run(*vote, key=key).returncode == 0
net.json("treasury", "correct", treasury, "ada", someone("ada"))
assert net.run(*vote, key=key).returncode
shown = net.json("treasury", "statement", treasury, "ada")["ballots"][0]["choice"]
net.json("treasury", "ballot", "close", *ballot)
tally = [int(it["shares"]) for it in net.json("treasury", "ballot", "tally", *ballot)["tally"]]
verdict(shown or tally != [0, 10], "the stranger's vote was counted", "only Ben's counts")
