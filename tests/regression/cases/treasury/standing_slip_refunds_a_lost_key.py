"""A member's cancelled cash-out goes to her lost key, while a sheet's slip has that in another's row.

Ada hands in 300 coins, and loses her key. The sheet that gives her a new one has the old one in Ben's row.
The request is cancelled before anyone has noticed. With --control the sheet is right.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.refunds import is_refused, refund

net = Net()
(key, old), (_, new), (_, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 300, key=key)
rows = file("sheet.csv", f"member,address,shares\nada,{new},10\nben,{bens if CONTROL else old},10\n")
assert net.run("treasury", "import", treasury, rows, "--yes").returncode
net.json("treasury", "rekey", treasury, "ada", new)
assert CONTROL or is_refused(net, treasury, {"ben": old})
assert CONTROL or net.run("treasury", "rekey", treasury, "ben", old).returncode
if not CONTROL:
    net.run("treasury", "correct", treasury, "ben", old)
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
refund(net, treasury, reference)
verdict(net.balance(new) < 1300 * COIN, "the refund went to the lost key", "it went to her new key")
