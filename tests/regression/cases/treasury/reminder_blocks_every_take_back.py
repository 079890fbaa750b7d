"""Twenty members never claim their dividend, and all their links expire. The board invites five scattered
ones again. `take-back --all` should then empty the other fifteen. The ledger holds up one account in a gap
of the new batch, which the command does not know. So the whole order fails as too early, for 90 days, also
for the fourteen that nothing holds up, and nothing says which account is the cause.
With --control four are invited again.
"""

import time

from harness.addresses import decode
from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop(members=20)
coop.do("invite", "--url", "https://pay.coop.example", "--expires", "3s")
coop.do("dividend", 2000, "--id", "dividend-2026")
time.sleep(4)
ids = sorted(range(1001, 1021), key=lambda it: decode(coop.account(it)))
coop.invite(*[ids[it] for it in (0, 2, 5, 8, 11)][: 4 if CONTROL else 5])
coop.run("take-back", "--all")
say("the last account, which is in no gap, holds", left := coop.coins(coop.account(ids[-1])))
verdict(left > 0, "take-back --all takes nothing back", "the expired accounts were emptied")
