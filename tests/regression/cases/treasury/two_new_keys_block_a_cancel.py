"""A member who has had two new keys can no longer cancel a cash-out, although no sheet had a slip.

Ada hands in 300 coins, and is moved to a fresh key twice. No other member has had any of the three. Her
cancel is refused, since "the register may have had its address in the wrong row". The manual admits this.
With --control she is moved once.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, verdict
from harness.net import Net

net = Net()
(key, old), (_, between), (new_key, new) = (net.user() for _ in range(3))
treasury = net.treasury(sheet([("ada", old, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
for address in [new] if CONTROL else [between, new]:
    net.json("treasury", "move", treasury, "ada", address)
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
done = net.run("treasury", "cash-out", treasury, "--cancel", reference, key=new_key)
assert done.returncode == 0 or "in doubt" in done.stderr
verdict(done.returncode, "her cancel is in doubt with no slip", "she has her coins")
