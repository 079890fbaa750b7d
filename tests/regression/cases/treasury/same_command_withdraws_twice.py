"""Two officers who run the same `withdraw`, and then do as it says, pay twice.

The manual lets an officer approve by running the proposer's command. Without --id, Bob's run makes a second
proposal and says nothing of Ann's. Each is told to have the other approve, they do so, and the roofer is paid
twice with no warning. With --control the command has an --id.
"""

import re

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop, roofer = Coop(), someone("roofer")
(ann, _), (bob, _) = coop.net.board(coop.at, 3, 2)[:2]
command = (roofer, 700, "--title", "Invoice 311", *["--id", "invoice-311"] * CONTROL)
said = [coop.run("withdraw", *command, key=officer).stdout for officer in (ann, bob)]
for text, other in zip(said, (bob, ann), strict=True):
    for proposal in re.findall(r"treasury approve \w+ (\w+)", text):
        coop.run("approve", proposal, key=other)
say("the roofer has", coop.coins(roofer), "coins")
verdict(coop.coins(roofer) > 700, "one invoice was paid twice", "the invoice was paid at most once")
