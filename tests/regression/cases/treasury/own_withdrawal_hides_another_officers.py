"""An officer's own withdrawal hides a like one that another officer has paid, which they then pay again.

Each officer may act alone. Bob pays a supplier's first bill of 100, and Ann pays the second with an --id. Not
knowing of Bob's, she then pays the first without --id. payments.md says that this sends nothing, since other
officers paid that in the last 7 days, and so it was before. The command now looks only at the latest like
withdrawal. With --control the second bill is of 101.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop()
payee = coop.net.payee("supplier")
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 1)
coop.do("withdraw", payee, 100, key=bob)
coop.do("withdraw", payee, 101 if CONTROL else 100, "--id", "second-bill", key=ann)
coop.run("withdraw", payee, 100, key=ann)
verdict(coop.coins(payee) >= 300, "two bills were paid three times", "each bill was paid once")
