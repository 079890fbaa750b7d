"""Ada's link has gone to a stranger, and her unclaimed account holds a dividend. The treasurer moves her to
a key of her own, and runs `void`. That refuses, and advises `move … new`. After that `void` succeeds, but
only for the new account, so the stranger claims the old one and its money. With --control `void` comes first.
"""

from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
coop.do("dividend", 1800, "--id", "dividend-2026")
link, account = coop.invite(1001)["links"][0]["link"], coop.account(1001)
if CONTROL:
    coop.do("void", 1001)
coop.do("move", 1001, coop.new_key("ada.json")[1])
if "MEMBER new" in coop.run("void", 1001).stderr:
    coop.do("move", 1001, "new")
    assert coop.run("void", 1001).returncode == 0

claimed = coop.net.run("claim", link, key=coop.new_key("stranger.json")[0]).returncode == 0
say("that account holds", coop.coins(account))
verdict(claimed, "a link claims its account after its member's void", "the link is void")
