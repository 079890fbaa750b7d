"""Two payments whose --id names differ can get one nonce, and merge if their payee and amount are equal.

A name's nonce has 52 bits of its hash. These two names were found by a search of a few minutes. With
--control the second name differs in its last letter.
"""

from harness.addresses import someone
from harness.case import CONTROL, verdict
from harness.net import Net
from harness.signing import COIN

net, payee = Net(), someone("landlord")
for name in ("rent-8aeffea084913", "rent-a0080a7ca1dab" if CONTROL else "rent-a0080a7ca1daa"):
    done = net.run("transfer", payee, 10, "--id", name)
is_merged = done.returncode == 0 and net.balance(payee) == 10 * COIN
verdict(is_merged, "two payments succeeded, and the payee got one", "no payment was lost in silence")
