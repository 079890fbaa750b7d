"""Under release 0.4.0 a clerk's export fails, since their key has no coins for the fee. It leaves a record,
which the manual says to keep. After the upgrade they run the same command. Nothing was ever restored and no
file ever written, but it closes the run, exits with 0 and writes no file, "since the bank has had it".
With --control the upgrade comes before the failed attempt.
"""

from harness.case import CONTROL, WORK, capture, fourth_release, say, verdict
from harness.coop import Coop, file

coop = Coop(binary=fourth_release())
net, out = coop.net, WORK / "may.xml"
coop.do("dividend", 900, "--id", "dividend-2026")
coop.do("bank offer", "--currency", "EUR")
ada, adas = coop.join(1001)
coop.do("cash-out", 300, "--account", adas, key=ada)
clerk, clerks = coop.new_key("clerk.json")
coop.do("appoint", clerks, "--clerk")
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
terms = (details, "--id", "may", "--out", out, "--payer", "Co-op", "--iban", "DE89370400440532013000")
if CONTROL:
    net.upgrade()
officer, net.key = net.key, clerk
assert coop.export(*terms).returncode != 0
if not CONTROL:
    net.upgrade()
net.json("transfer", clerks, 1, key=officer)
rerun = coop.export(*terms)
if "If that export failed" in rerun.stderr:
    # Only the clerk knows that, and the refusal says what to do then.
    record = capture(r"(bank-run-\S+\.json)", rerun.stderr)
    (WORK / "failed").mkdir()
    (WORK / record).rename(WORK / "failed" / record)
    rerun = coop.export(*terms)
assert rerun.returncode == 0
say("Ada's request is", coop.do("statement", 1001)["cash_outs"][0]["stage"])
verdict(not out.exists(), "the bank is said to have had a file that never existed", "the file was written")
