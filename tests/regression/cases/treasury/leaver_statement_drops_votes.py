"""A leaver's statement, asked for by an address that they had earlier, lists their dividends but none of
their votes.

A member votes, is moved to a new key, and later leaves. By id or by the last address the statement shows the
vote. By the key that cast it, which nobody has had since, it shows no ballot at all. `statement` turns an
address into an id only for present members, and the ballots' `standing` takes a retired key for nobody.
--control keeps the member in the register.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net = Net()
key, old = net.user(10)
treasury = net.treasury(sheet([("a", old, 10), ("b", someone("b"), 30)]))["treasury"]
net.json("treasury", "dividend", treasury, 40, "--id", "q1")
net.json("treasury", "ballot", "open", treasury, "--id", "agm", "Sell the hall?")
net.json("treasury", "ballot", "vote", treasury, "--id", "agm", "yes", key=key)
net.json("treasury", "move", treasury, "a", someone("new"))
if not CONTROL:
    net.json("treasury", "import", treasury, sheet([("b", someone("b"), 30)]))
by_id, by_old = (net.json("treasury", "statement", treasury, who) for who in ("a", old))
for name, it in (("id", by_id), ("earlier address", by_old)):
    say(f"by {name}: number {it['number']}, {len(it['dividends'])} dividend, ballots {it['ballots']}")
verdict(
    by_id["ballots"] != by_old["ballots"],
    "the statement leaves out a vote that counts",
    "both statements agree",
)
