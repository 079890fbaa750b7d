"""A name with the Turkish capital I with a dot is paid again once a program has put it in lower case.

Python, JavaScript and Rust all lower that letter to `i` and a combining dot, which looks like `i`. `likeness`
maps the capital to a bare `i` before the case is folded, and leaves the dot of the other. With --control the
second name has a bare `i`. Release 0.3.0 makes the first payment, since no new one has such a name.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net

net, payee, member = Net(binary=third_release()), someone("payee"), someone("member")
treasury = net.treasury(sheet([("ann", member, 1)]))["treasury"]
name = "\N{LATIN CAPITAL LETTER I WITH DOT ABOVE}zmir-2027"
for id in (name, "izmir-2027" if CONTROL else name.lower()):
    if id != name:
        net.upgrade()
    net.run("transfer", payee, 10, "--id", id)
    net.run("treasury", "dividend", treasury, 10, "--id", id)
paid = [net.balance(it) // 10**6 for it in (payee, member)]
say("the transfer and the dividend of 10 paid", paid)
verdict(paid != [10, 10], f"a name in two cases paid {paid}, not 10 each", "each was paid once")
