"""A withdrawal without --id repeats a like one, if only one of the two names a pot.

One officer pays the tax office 250 with `withdraw --from tax`. Another, on her own machine, does not know
that, and pays it 250 with a plain `withdraw`. The same amount goes to the same address within a minute, and
nothing stops it. With --control she names the pot too, and is refused.

Promise: T16, docs/reference/payments.md: "`treasury withdraw` needs [--id] if the same amount to the same
address awaits approval, or was paid in the last 6 days."
Cause: crates/cli/src/commands/treasury/slips.rs, name_withdrawal, compares whole kinds, and `Draw { from, to
}` never equals `Withdrawal { to }` or a draw from another pot. It should compare `kind.recipient()`.
"""

import os

from harness.case import CONTROL, WORK, verdict
from harness.coop import COIN, Coop

coop = Coop(members=3)
office = coop.net.payee("tax office")
coop.do("dividend", 3000, "--withhold", 25, "--id", "d27")
(ann, _), (bea, _) = coop.net.board(coop.at, 2, 1)
coop.do("withdraw", office, 250, "--from", "tax", key=ann)

os.environ["XDG_STATE_HOME"] = str(WORK / "another machine")
coop.run("withdraw", office, 250, *["--from", "tax"] * CONTROL, key=bea)
got = coop.net.balance(office) // COIN
verdict(got > 250, f"the tax office got {got} for 250", "the second withdrawal was refused")
