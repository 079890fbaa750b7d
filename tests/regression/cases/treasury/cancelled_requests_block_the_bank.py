"""After 100,000 cancelled cash-outs in a row, `bank export` never pays anyone again.

One member asks and cancels that often, for a few dozen coins in fees. Another then asks for 300. The command
reads only the first 100,000 requests that are in no run, and says that no cash-out is waiting. Only a run
could get past them. With --control there are 1,000.
"""

from harness.addresses import sheet
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop, file
from harness.signing import COIN, Account, call, le, sized

coop = Coop()
net, count = coop.net, 1_000 if CONTROL else 100_000
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
restless = Account(net, 100 * COIN)
coop.do("import", sheet([("2051", restless.address, 1)]), "--changes")
for first in range(1, count, 1_000):
    asks = [call(coop.at, "cash_out", sized(b"EUR"), 250, COIN // 100)] * 1_000
    cancels = [call(coop.at, "cancel_cash_out", le(first + i, 8), 250) for i in range(1_000)]
    assert net.ended(restless.send(*asks, *cancels)[-1])["status"] == "succeeded"
say("that has cost", 100 - coop.coins(restless.address), "coins")
key, account = coop.join(1001)
coop.do("cash-out", 300, "--account", account, key=key)
details, out = file("details.csv", "member,name,iban\n1001,Ada Obi,NL91ABNA0417164300\n"), WORK / "run.xml"
for id in "2027-05", "2027-06":
    if not out.exists():
        coop.export(details, "--id", id, "--out", out, "--payer", "Co-op", "--iban", "DE89370400440532013000")
verdict(not out.exists(), "a waiting cash-out cannot be exported", "the cash-out was exported")
