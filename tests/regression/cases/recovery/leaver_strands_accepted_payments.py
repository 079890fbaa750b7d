"""Payments that a producer accepts as its seat is removed never reach a block, on a network as it is made.

Five operators follow docs/tasks/operator.md, and then remove one of them by docs/tasks/changes.md. The leaver
is not to follow, so nobody admits its card, and it keeps its node running as it is told. A program goes on
paying through that node. The others cut it off before it has passed on the last payments that it has
`accepted`, and those stay on its disk for good. With --control the others have admitted the leaver.

Promise: T3, and api.md's `accepted`: "the node forwards it until a block holds it".
Cause: `drop_unadmitted` (crates/net/src/lib.rs) ends the leaver's links as soon as the change is final, with
no time to hand on its pool, and the leaver accepts until then. On 0.6.0, whose homes admit anyone, the
same commands lose nothing.
"""

import threading
import time

from harness.case import CONTROL, say, until, verdict
from harness.changing import Changing
from harness.signing import Account, submit, transfer


class AsMade(Changing):
    def admit_anyone(self, i: int) -> None:
        """Leaves the home as the commands have made it."""


net, leaver = AsMade(5, 0, "1s", start=False), 4
for i in range(leaver if CONTROL else 0):
    net.json("peers", "admit", "--home", net.home(i), net.home(leaver) / "card.json")
net.up()
payer, shop, done = Account(net, 10**9), net.payee("shop"), threading.Event()
accepted: list[str] = []


def pay() -> None:
    while not done.wait(0.01):
        accepted.extend(submit(net, leaver, [payer.sign(transfer(shop, 1))]))


thread = threading.Thread(target=pay, daemon=True)
thread.start()
assert net.change("--remove", f"node{leaver}")
# This outlasts the leaver's grace, and the time for which even an admitted one refuses.
time.sleep(28)
done.set()
thread.join()
assert accepted and (net.state(leaver).startswith("ready") == CONTROL), net.states()


def lost() -> list[str]:
    return [it for it in accepted if net.status(it) != "succeeded"]


until(lambda: not lost(), 15, 1)
say(net.states())
# A node that stops hands on its pool.
net.stop(leaver)
until(lambda: not lost(), 5, 1)
say(net.log(leaver, 3))
verdict(
    lost(),
    f"{len(lost())} of {len(accepted)} accepted payments are in no block",
    f"all {len(accepted)} accepted payments are in blocks",
)
