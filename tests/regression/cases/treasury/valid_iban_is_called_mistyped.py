"""A member's Pakistani IBAN is valid, and is the example of its country's format. `bank export` calls it
mistyped, since its library's table lacks that country, and so pays nobody. `bank offer` likewise says that no
currency has the code VES. With --control the IBAN is Saudi.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

iban = "SA0380000000608010167519" if CONTROL else "PK36SCBL0000001123456702"
assert int("".join(str(int(it, 36)) for it in iban[4:] + iban[:4])) % 97 == 1

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
coop.run("bank offer", "--currency", "VES")
coop.do("bank offer", "--currency", "USD")
key, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=key)
details = file("details.csv", f"member,name,iban\n1001,Ada,{iban}\n")
payer = ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
done = coop.run("bank export", details, "--id", "2027-05", "--dry-run", *payer)
verdict("mistyped" in done.stderr, "a valid IBAN is called mistyped", "it is not called mistyped")
