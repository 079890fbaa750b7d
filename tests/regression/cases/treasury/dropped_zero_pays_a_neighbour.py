"""A list pays member `1.1` what was meant for `1.10`, without a doubt.

A housing co-op has a house and a flat as each id. A spreadsheet reads them as numbers, and saves 1.10 as 1.1,
who is another member. `pay` should refuse an id that has such a twin. With --control they are 011 and 11.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.coop import file
from harness.net import Net

net = Net()
meant, saved = ("011", "11") if CONTROL else ("1.10", "1.1")
treasury = net.treasury(sheet([(it, someone(it), 10) for it in (meant, saved)]))["treasury"]
refund = file("refund.csv", f"member,amount\n{saved},50\n")
net.run("treasury", "pay", treasury, refund, "--id", "refund", "--rows", 1, "--total", 50)
verdict(net.balance(someone(saved)), "an id with a twin was paid unasked", "the list is refused")
