"""After a mistaken import is undone, the bank's file pays one member's coins to another.

An import swaps the addresses of Ada and Ben by mistake. Ada cashes out 300 coins from her own account, and
the treasurer then undoes the import as the manual says. The request's address is Ada's again, but `bank
export` raises no doubt, and pays Ben. With --control she asks after the undoing.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.refunds import correct

ADAS, BENS = "NL91ABNA0417164300", "AT611904300234573201"

coop = Coop(members=2)
coop.do("dividend", 600, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
(key, ada), ben = coop.join(1001), coop.account(1002)


correct(coop.net, coop.at, {"1001": ben, "1002": ada})
if CONTROL:
    correct(coop.net, coop.at, {"1001": ada, "1002": ben})
coop.do("cash-out", 300, "--account", ada, key=key)
correct(coop.net, coop.at, {"1001": ada, "1002": ben})
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{ADAS}\n1002,Ben Roy,{BENS}\n")
out, payer = WORK / "run.xml", ("--payer", "Valley Co-op", "--iban", "DE89370400440532013000")
said = coop.export(details, "--id", "2027-05", "--out", out, *payer).stderr
assert ADAS in out.read_text() if CONTROL else out.exists() or (ada in said and "with the reference" in said)
pays_ben = out.exists() and BENS in out.read_text()
say("Ada has", coop.coins(ada), "coins and Ben", coop.coins(ben), "; the bank's file pays Ben:", pays_ben)
verdict(pays_ben, "the bank pays Ben for Ada's coins", "Ben is not paid")
