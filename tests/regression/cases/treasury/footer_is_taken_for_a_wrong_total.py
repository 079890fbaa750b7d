"""A report ends in a right total of its shares and one more line, such as its date or the share capital. The
treasurer states the right control totals. The sheet used to load, but that line's year or sum of money is now
taken for a wrong total of shares, and no option lets the sheet in. With --control the line is left out.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop, refused = Coop(), []
for footer in ("Total as of: 31 March 2027", "Total pages: 1", "Total share capital in EUR,875"):
    text = "member,shares\n1001,10\n1002,10\n1003,15\nTotal,35\n" + ("" if CONTROL else f"\n{footer}\n")
    if coop.run("import", file("report.csv", text), "--members", 3, "--total-shares", 35).returncode:
        refused.append(footer)
verdict(refused, f"a sound sheet with a right total is refused for {refused}", "the sheets load")
