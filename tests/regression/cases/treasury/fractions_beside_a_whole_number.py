"""Shares of `12,500`, or of `12.500` between semicolons, load as thousands if another row has no decimals.

Ann has twelve and a half shares, which must be refused as a fraction, and Bob a typed 10. The same bytes are
a sound English or German sheet. With --control Bob's cell has three places too, and the sheets are refused.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, file, misread = Net(), WORK / "members.csv", []
for mark in ",.":
    rows = {"ann": f"12{mark}500", "bob": f"10{mark}000" if CONTROL else "10"}
    lines = [f"{id};{someone(id + mark)};{shares}\n" for id, shares in rows.items()]
    file.write_text("member;address;shares\n" + "".join(lines))
    made = net.run("--json", "treasury", "create", file, *totals(2, 22))
    if made.returncode != 0:
        assert rows["ann"] in made.stderr, made.stderr
        continue
    treasury = json.loads(made.stdout)["treasury"]
    net.json("transfer", treasury, 225)
    net.json("treasury", "dividend", treasury, 225, "--id", "Q1")
    paid = net.balance(someone("bob" + mark)) / 1e6
    say(f"Bob has 10 shares of 22.5, and got {paid} coins of 225")
    if paid < 100:
        misread.append(rows["ann"])
verdict(misread, f"{' and '.join(misread)} loaded as thousands", "both sheets are refused")
