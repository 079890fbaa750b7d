"""Inviting a member again leaves their earlier link working.

The first link goes astray, so the board sends another. Whoever has the first then claims the account, and
spends its dividend. With --control the board runs `void` before it invites again.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
account = coop.account(1001)
coop.do("dividend", 900, "--id", "spring")
astray = coop.invite(1001)["links"][0]["link"]
if CONTROL:
    coop.do("void", 1001)
assert coop.invite(1001)["links"][0]["link"] != astray and coop.coins(account) == 300
finder, pocket = coop.new_key("finder.json")
coop.net.run("claim", astray, key=finder)
coop.net.run("transfer", pocket, 300, "--id", "all", "--account", account, key=finder)
verdict(coop.coins(account) < 300, "the earlier link took the member's money", "the earlier link is dead")
