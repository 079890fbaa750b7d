"""After the upgrade a newcomer has another member's dividends and vote, because 0.1.0 passed them that
member's old address.

Ann goes to a new address, and the same import gives her old one to Dan, a newcomer with 1 share and an id of
his own. Ann leaves in a later import. A newcomer inherits nothing, and docs/reference/treasury.md lists no
exception for this. But the upgraded register takes Dan for Ann under a corrected id: his statement has her
dividend, and his no replaces her 90 shares of yes. With --control the upgrade comes before the two imports.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, first_release, verdict
from harness.net import Net, ballot

net = Net(binary=first_release())
(key, address), bob = net.user(), ("bob", someone("bob"), 10)
treasury = net.treasury(sheet([("ann", address, 90), bob]))["treasury"]
net.json("treasury", "dividend", treasury, 100, "--id", "Q1")
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
if CONTROL:
    net.upgrade()
anns_key, anns_address = net.user()
dan = ("dan", someone("dan") if CONTROL else address, 1)
if CONTROL:
    net.json("treasury", "move", treasury, "ann", anns_address)
net.json(
    "treasury",
    "import",
    treasury,
    sheet([("ann", anns_address, 90), dan, bob]),
    *["--yes"] * CONTROL,
)
net.json(*ballot(treasury, "vote", "agm", "yes"), key=anns_key)
net.json("treasury", "import", treasury, sheet([dan, bob]), *["--yes"] * CONTROL)
if not CONTROL:
    net.upgrade()
inherits = "Q1" in net.run("treasury", "statement", treasury, "dan").stdout
votes = net.run(*ballot(treasury, "vote", "agm", "no"), key=key).returncode == 0
net.json(*ballot(treasury, "close", "agm"))
net.run(*ballot(treasury, "tally", "agm"))
verdict(
    inherits or votes,
    f"Dan has Ann's dividend: {inherits}; replaced her 90 shares of yes: {votes}",
    "the newcomer inherits nothing",
)
