"""A report ends in a right total of its shares and one more line, such as its date or the share capital. The
treasurer states the right control totals. The sheet used to load, but that line's year or sum of money is now
taken for a wrong total of shares, and no option lets the sheet in. With --control the line is left out.
"""

import re

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop, refused = Coop(), []
for footer in ("Total as of: 31 March 2027", "Total pages: 1", "Total share capital in EUR,875"):
    text = "member,shares\n1001,10\n1002,10\n1003,15\nTotal,35\n" + ("" if CONTROL else f"\n{footer}\n")
    words = (file("report.csv", text), *totals(3, 35))
    # A further row with a figure is data, so the refusal must name the lines that let the sheet in.
    advised = (
        re.findall(r"add (--skip-rows) (\S+)", coop.run("import", *words).stderr) if "," in footer else []
    )
    if coop.run("import", *words, *(it for option in advised for it in option)).returncode:
        refused.append(footer)
verdict(refused, f"a sound sheet with a right total is refused for {refused}", "the sheets load")
