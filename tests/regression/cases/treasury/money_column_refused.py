"""A well-formed CSV is refused if a column of money follows the shares. So is the treasury's own export.

docs/reference/sheets.md reads `5,125.00` as two cells "if all rows are as long, and the next column has a
heading and some number that could not end another". Here all of that holds, by 50.00 and 2500.00. But only a
cell of bare digits counts as such a number, so a column with decimals never does, and any member with under
1,000 shares and an amount from 100.00 to 999.99 stops the sheet. The message advises writing `5,125.00`
without its comma. --control divides the amounts by 100, so that none has three digits before its point.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, verdict
from harness.counts import totals
from harness.net import Net

net, price = Net(), 0.25 if CONTROL else 25
rows = [(id, someone(id), shares) for id, shares in (("1", 5), ("2", 2), ("3", 100))]
treasury = net.treasury(sheet(rows))["treasury"]
net.json("transfer", treasury, 2000)
net.json("treasury", "dividend", treasury, 107 * price, "--id", "q1")
texts = {
    "capital.csv": "Member No.,Wallet,Shares,Paid-up capital\n"
    + "".join(f"{id},{at},{shares},{shares * price:.2f}\n" for id, at, shares in rows),
    "export.csv": net.attempt("treasury", "export", treasury, "--id", "q1").stdout,
}
refused = []
for name, text in texts.items():
    (WORK / name).write_text(text)
    if net.run("treasury", "import", treasury, WORK / name, "--dry-run", *totals(3, 107)).returncode:
        refused.append(name)
verdict(refused, f"well-formed sheets were refused: {refused}", "both were read")
