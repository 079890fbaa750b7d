"""What a treasury paid under 0.3.0 as "2026 Q1" is paid again as 2026-Q1, since new names take no spaces.

--control repeats each name exactly.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net

net, member = Net(binary=third_release()), someone("a")
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
payments = [
    (("dividend", treasury), "2026 Q1", "2026-Q1"),
    (("grant", treasury), "Gebühr 2026/27", "Gebuehr_2026-27"),
    (("withdraw", treasury, member), "Café, May", "cafe-may"),
]
for words, old, _ in payments:
    net.json("treasury", *words, 10, "--id", old)
net.upgrade()
for words, old, new in payments:
    say(net.run("treasury", *words, 10, "--id", old if CONTROL else new).stderr)
paid = net.balance(member)
if paid == 30 * 10**6:
    net.json("treasury", "dividend", treasury, 10, "--id", "2026-Q2")
verdict(paid > 30 * 10**6, "a name was paid twice", "each was paid once")
