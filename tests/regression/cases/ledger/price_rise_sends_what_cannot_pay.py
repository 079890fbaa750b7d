"""After a rise of the price, a payment that its sender cannot pay for is sent, and its outcome is "unknown".

docs/reference/clients.md says that with too low a balance a client sends nothing. Its first look takes the
genesis's price. Here the price is 100, and a sender leaves 100 base units for the fee. With --control the
genesis has that price.
"""

from harness.case import CONTROL, verdict
from harness.changing import Changing

net = Changing(1, sets=["unit_price=100"] * CONTROL)
assert CONTROL or net.change("--set", "unit_price=100")
key, _ = net.user(1)
first = net.run("transfer", net.owner, "0.9999", key=key)
assert first.returncode != 0
net.json("transfer", _, 1)
again = net.run("transfer", net.owner, "0.9999", key=key)
verdict(
    again.returncode, "it was sent, and cannot be repeated once the money is there", "it was refused cleanly"
)
