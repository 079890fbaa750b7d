"""A sheet with two documented headings for one column is read without a word, by the one that is spelt like
the column's own name.

"Member No." beside "Member" (names) puts the members' names on the chain as their ids. "Shares held" beside
"Shares" (subscribed) weighs them by the latter. Two other spellings, such as "Member No." and "Member ID",
are refused as a repeated column. With --control the second columns are called "Name" and "Subscribed".
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, file = Net(), WORK / "members.csv"
name, subscribed = ("Name", "Subscribed") if CONTROL else ("Member", "Shares")
file.write_text(
    f"Member No.,{name},Wallet,{subscribed},Shares held\n"
    f"1001,Ann Smith,{someone('a')},500,10\n1002,Bob Jones,{someone('b')},500,990\n"
)
done = net.attempt("--json", "treasury", "create", file, *totals(2, 1000))
say("create:", done.returncode, [it for it in done.stderr.splitlines() if not it.startswith("sending")])
if done.returncode:
    verdict(False, "the sheet was refused")
treasury = json.loads(done.stdout)["treasury"]
net.json("transfer", treasury, 1000)
net.json("treasury", "dividend", treasury, 1000, "--id", "q1")
rows = net.run("treasury", "export", treasury, "--id", "q1").stdout
wrong = "Ann Smith" in rows or ",500," in rows
verdict(wrong, 'the names are on the chain, and the dividend ignored "Shares held"', "it did not show")
