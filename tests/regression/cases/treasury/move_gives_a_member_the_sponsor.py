"""`move` gives a member the sponsor's address, which `import` refuses because their money would be stranded.

The sponsor's address is printed by `treasury accounts`, and begins like every member's account. The
treasurer pastes it into a `move`. No key can ever claim it, so the member's dividend pays other members'
fees. From then on the usual whole sheet is refused too. With --control the member is moved to a key's
address.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
sponsor = coop.do("accounts")["sponsor"]
before = coop.coins(sponsor)
coop.run("move", 1001, coop.new_key("ada.json")[1] if CONTROL else sponsor)
coop.do("dividend", 300, "--id", "dividend-2027")
verdict(coop.coins(sponsor) > before, "a member's dividend was paid to the sponsor", "the member was paid")
