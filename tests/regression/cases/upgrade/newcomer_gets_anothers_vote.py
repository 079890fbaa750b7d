"""On a chain that ran 0.1.0 and then 0.2.0, a newcomer casts another member's vote, and is shown her
dividend.

Under 0.1.0 Ann, id 7, has 900 shares when a ballot opens and Q1 is paid. Her id is corrected to 70, and she
is moved to a new key. A later import gives id 7 to Carol, a newcomer with 1 share. Under 0.2.0 Carol is moved
to a new key. Then the nodes upgrade.

Right (docs/reference/treasury.md: a member has a row "only if that row's address is tied to theirs"): Carol
has no vote. Wrong: she votes with Ann's 900 shares. Id 7 has no `Past`, since Ann's move replaced its only
departure and `take_over` skips dated ones. `first_row_in` then takes any row with the id, if the member
`has_moved`.

--control moves Carol after the last upgrade instead.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, second_release, verdict
from harness.net import Net, ballot

net, other = Net(4, binary=first_release()), ("8", someone("other"), 100)
carol_key, carol = net.user()
treasury = net.treasury(sheet([("7", someone("ann"), 900), other]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Which?", "--choice", "a", "--choice", "b"))
net.json("treasury", "dividend", treasury, 1000, "--id", "Q1")
net.json("treasury", "import", treasury, sheet([("70", someone("ann"), 900), other]))
net.json("treasury", "move", treasury, "70", someone("ann 2"))
rows = [("70", someone("ann 2"), 900), ("7", someone("carol"), 1), other]
net.json("treasury", "import", treasury, sheet(rows))
net.stop()
net.binary = second_release()
net.up()
assert net.reach(net.height() + 2)
if not CONTROL:
    net.json("treasury", "move", treasury, "7", carol)
net.upgrade()
if CONTROL:
    net.json("treasury", "move", treasury, "7", carol)

net.run("treasury", "statement", treasury, carol)
net.run(*ballot(treasury, "vote", "agm", "a"), key=carol_key)
net.json(*ballot(treasury, "close", "agm"))
tally = net.json(*ballot(treasury, "tally", "agm"))["tally"]
shares = int(tally[0]["shares"])
verdict(shares, f"a newcomer's vote was counted with {shares} shares", "the newcomer has no vote")
