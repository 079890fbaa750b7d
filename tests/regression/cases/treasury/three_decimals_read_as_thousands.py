"""Shares that are written to three decimals are read as thousands, once one row has no decimals.

A register exports `12.000` and `5.000`, which is refused as ambiguous. Someone types a new member with `10`
below them. That row is taken as proof that the point groups thousands, so `create` loads 12,000, 5,000 and
10 with no question, and the newcomer gets a thousandth of their dividend. With --control the new row has
`10.000`.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

net, file = Net(), WORK / "members.csv"
rows = {"ann": "12.000", "bob": "5.000", "cy": "3.000", "new": "10.000" if CONTROL else "10"}
file.write_text("member,address,shares\n" + "".join(f"{id},{someone(id)},{it}\n" for id, it in rows.items()))
treasury = net.treasury(file, *totals(4, 30))["treasury"]
net.json("treasury", "dividend", treasury, 30, "--id", "Q1")
got = net.balance(someone("new"))
verdict(got != 10 * 10**6, f"10 shares of 30 got {got / 10**6} of 30 coins", "the sheet is read rightly")
