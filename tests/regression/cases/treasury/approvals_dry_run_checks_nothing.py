"""`approve --dry-run` of a payment succeeds where the approval itself is refused.

The treasury holds 10,000, and a dividend of 9,000 awaits its last approval. A withdrawal of 5,000 is then
paid. treasury.md says that nothing is sent if a payout would fail, and that `--dry-run` makes the same checks
and exits with an error. It prints every member's amount, names no obstacle and exits with 0. With --control
the withdrawal is of 500.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
proposal = coop.do("dividend", 9_000, "--id", "q1", key=ann)["proposal"]
builder = coop.net.payee("builder")
for key in (ann, bob):
    coop.do("withdraw", builder, 500 if CONTROL else 5_000, "--id", "roof", key=key)
dry, real = (coop.run("approve", proposal, *more, key=bob) for more in (["--dry-run"], []))
verdict(dry.returncode != real.returncode, "the dry run passes an approval that is refused", "they agree")
