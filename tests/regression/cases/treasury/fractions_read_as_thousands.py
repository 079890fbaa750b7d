"""In a file of commas, shares of `12.500` and `5.000` load as 12,500 and 5,000 beside one typed `10`.

The column is shown to three places, as in F206, but one member holds twelve and a half shares. That must be
refused as a fraction. The fix of F206 distrusts only cells that end in `000`, so `12.500` and a bare row
prove that the point groups thousands, even between commas or tabs. The member with 10 of 27.5 shares gets
0.57 of 1,000 coins. With --control the typed row is `10.000` like the others, and the sheet is refused.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, loaded = Net(), []
rows = [("ann", "12.500"), ("bob", "5.000"), ("cy", "10.000" if CONTROL else "10")]
for name, mark in (("commas", ","), ("tabs", "\t")):
    lines = [("member", "address", "shares"), *((id, someone(id), shares) for id, shares in rows)]
    (file := WORK / f"{name}.csv").write_text("".join(mark.join(it) + "\n" for it in lines))
    made = net.run("--json", "treasury", "create", file, *totals(3, 27))
    if made.returncode == 0:
        loaded.append(name)
        treasury = net.treasury(file, *totals(3, 27))["treasury"]
        say(net.attempt("treasury", "dividend", treasury, 1000, "--dry-run").stdout)
verdict(loaded, f"12.500 shares loaded as 12,500 between {loaded}", "the sheet is refused")
