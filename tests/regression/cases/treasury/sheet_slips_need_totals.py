"""Off a terminal, `treasury create` needs no control totals, and then three slips load wrong shares.

Ann has 1,200 shares. Her row has a formula's uncomputed 0, or a name with an unquoted comma and no last cell,
or no cell for the shares. If totals are demanded, the true ones are given. With --control her rows are
written rightly.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, capture, say, verdict
from harness.counts import totals
from harness.net import Net

# The further headings, Bob's cells, and Ann's without the slip and with it.
SHEETS = (
    ("shares", "800", "1200", "0"),
    ("name,branch,shares,note", "Bob,3,800,founder", '"Lee, Ann",7,1200,', "Lee, Ann,7,1200"),
    ("shares,year", "800,2020", "1200,2019", "2019"),
)

net, file, loaded = Net(), WORK / "members.csv", []
for headings, bobs, right, slipped in SHEETS:
    anns = right if CONTROL else slipped
    file.write_text(f"member,address,{headings}\nann,{someone('ann')},{anns}\nbob,{someone('bob')},{bobs}\n")
    made = net.run("--json", "treasury", "create", file, as_typed=True)
    if made.returncode:
        made = net.run("--json", "treasury", "create", file, *totals(2, 2000))
    if made.returncode:
        assert not CONTROL
        continue
    shown = net.run("--json", "treasury", "show", capture(r'"treasury": ?"(\w+)"', made.stdout))
    loaded.append(int(capture(r'"total_shares": ?"(\d+)"', shown.stdout)))
say("the registers hold", loaded, "shares, of 2000")
verdict(any(it != 2000 for it in loaded), "wrong shares were loaded", "no sheet was misread")
