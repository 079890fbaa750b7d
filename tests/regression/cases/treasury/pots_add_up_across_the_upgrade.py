"""Tax that 0.5.0 withheld can be put into its pot after the upgrade, and the books then add up.

A list of 0.5.0 withholds 100. After the move to rules 6 the board adds those to the pot, a dividend and a
list hold back more, and the tax office is paid from the pot. With --control nothing is added.
"""

import csv

from harness.case import CONTROL, WORK, fifth_release, verdict, wait_for
from harness.coop import Coop, file

coop = Coop(binary=fifth_release())
net, (_, office) = coop.net, coop.net.user()
listed = file("list.csv", "member,amount,withheld,retained\n1001,400,100,40\n")
terms = ("--rows", 1, "--total", 400, "--total-withheld", 100, "--total-retained", 40)
coop.do("pay", listed, "--id", "before", *terms)
net.upgrade()
net.json("chain", "propose", "--rules", 6, key=net.home(0) / "key.json")
wait_for(lambda: "tax_pot" in coop.do("show"))
assert coop.do("show")["tax_pot"] == "0"
owed = 0 if CONTROL else 100
if owed:
    coop.do("pot add", "tax", owed, "--id", "owed")
coop.do("dividend", 300, "--id", "dividend", "--withhold", 10)
coop.do("pay", listed, "--id", "after", *terms)
too_much = coop.run("withdraw", office, owed + 131, "--from", "tax", "--id", "tax")
assert "the pot holds too little" in too_much.stderr
coop.do("withdraw", office, owed + 120, "--from", "tax", "--id", "tax")
coop.do("pot release", "equity", 15, "--id", "released")
spent = coop.run("withdraw", office, coop.coins(coop.at) - 34, "--id", "all")
assert "beside its pots" in spent.stderr

books = file("books.csv", coop.run("books").stdout)
rows = list(csv.DictReader(books.read_text().splitlines()))
sums = [sum(float(row[pot]) for row in rows[:-1]) for pot in ("tax", "equity")]
closing = [float(rows[-1][pot]) for pot in ("tax", "equity")]
audit = ("audit", "--genesis", net.dir / "genesis.json", "--books")
head, last = books.read_text().rstrip().rsplit("\n", 1)
(WORK / "forged.csv").write_text(f"{head}\n{last.replace(',25.0', ',26.0')}\n")
assert "misstates a pot" in net.run(*audit, WORK / "forged.csv").stdout
verdict(
    sums != closing or closing != [10, 25] or net.run(*audit, books).returncode,
    f"the pots do not add up: {sums}, {closing}",
    "the pots add up",
)
