"""A withdrawal without --id is paid twice if the rerun's machine once showed a like one that was not paid.

Ann proposes a withdrawal on her laptop, and it lapses when the board lets each officer act alone. She makes
it from the office, where the command cannot print its outcome, and so runs it again on the laptop.
payments.md says that this sends nothing. But the lapsed proposal and the paid one have the same made-up name,
so the laptop believes that it has shown the payment. With --control the lapsed one was made on a third
machine.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop


def use(machine: str) -> None:
    os.environ["XDG_STATE_HOME"] = str(WORK / machine)


coop = Coop()
net = coop.net
payee = net.payee("supplier")
(ann, anns), (bob, bobs) = net.board(coop.at, 2, 2)
use("third" if CONTROL else "laptop")
assert coop.do("withdraw", payee, 100, key=ann)["decision"] == "pending"
for officer in (ann, bob):
    coop.do("officers", anns, bobs, "--threshold", 1, key=officer)
use("office")
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command(*coop.words("withdraw", payee, 100), key=ann), stdout=full).returncode
assert int(coop.coins(payee)) == 100
use("laptop")
coop.run("withdraw", payee, 100, key=ann)
verdict(int(coop.coins(payee)) > 100, "the rerun made a second withdrawal", "it was paid once")
