"""A joiner's cancelled cash-out is credited to another member, although the mistake about her is corrected.

Zoe joins with her own address, but the sheet has it in Ben's row. She hands in 300 coins from it. The
treasurer imports the right sheet with `--restore`, which moves Ben back and admits Zoe. The request is then
cancelled, and her coins go to Ben, who never had her key. With --control the faulty sheet has Zoe's row too,
with a wrong address, so that the right one moves her instead of adding her.
"""

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict
from harness.coop import COIN
from harness.net import Net
from harness.refunds import correct, refund

net = Net()
(key, zoes), (_, adas), (_, bens), (_, typo) = net.user(), net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", adas, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")


correct(net, treasury, {"ben": zoes})
if CONTROL:
    net.json("treasury", "import", treasury, sheet([("zoe", typo, 10)]), "--changes")
net.json("treasury", "cash-out", treasury, 300, key=key)
correct(net, treasury, {"ben": bens} | ({"zoe": zoes} if CONTROL else {}))
net.json("treasury", "import", treasury, sheet([("zoe", zoes, 10)]), "--changes")
before = [net.balance(it) for it in (zoes, bens)]
reference = capture(r"([0-9A-F]{8}-1)\b", net.run("treasury", "bank", "list", treasury).stdout)
refund(net, treasury, reference)
to_zoe, to_ben = ((net.balance(it) - old) // COIN for it, old in zip((zoes, bens), before, strict=True))
say("Zoe got", to_zoe, "coins back, and Ben", to_ben)
assert to_ben > 0 or to_zoe == 300
verdict(to_ben > 0, "Zoe's cancelled cash-out was credited to Ben", "it was credited to Zoe")
