"""A quotation mark left open in a name merges two members: one vanishes, and the other gets their address and
shares.

The sheet is member,name,address,shares. Bob's name lacks its closing quote, so the cell runs on to the first
quote of the next line. `hides_members` looks for an address only after the cell's first line, but the
swallowed one is on the first; and a broken quote is only held against the three columns that are read.
`create` says nothing, and Bob's dividend is shared among the others. Two ditto marks (") in a column left of
the address do the same. --control closes the quote, and spells the towns out.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, bad = Net(), False
ann, bob, cat, dan = map(someone, "abcd")
want = {"1": (ann, 10), "2": (bob, 60), "3": (cat, 20), "4": (dan, 10)}
end, ditto = ('"', "Leeds") if CONTROL else ("", '"')
sheets = {
    "an open quote": f'member,name,address,shares\n1,"Ann",{ann},10\n'
    f'2,"Bob{end},{bob},60\n3,"Cat",{cat},20\n4,"Dan",{dan},10\n',
    "ditto marks": f"member\ttown\taddress\tshares\n1\tLeeds\t{ann}\t10\n"
    f"2\t{ditto}\t{bob}\t60\n3\t{ditto}\t{cat}\t20\n4\tYork\t{dan}\t10\n",
}
for name, text in sheets.items():
    (file := WORK / "members.csv").write_text(text)
    done = net.attempt("--json", "treasury", "create", file, *totals(4, 100))
    if done.returncode:
        say(name, "is refused:", done.stderr)
        continue
    treasury, before = json.loads(done.stdout)["treasury"], net.balance(bob)
    net.json("transfer", treasury, 100)
    net.json("treasury", "dividend", treasury, 100, "--id", "q1")
    rows = net.json("treasury", "export", treasury, "--id", "q1")["rows"]
    say(f"{name}: paid", [(it["member"], it["address"], it["amount"]) for it in rows])
    say("Bob is owed 60 coins, and got", (net.balance(bob) - before) / 1e6)
    bad |= {it["member"]: (it["address"], int(it["shares"])) for it in rows} != want
verdict(
    bad,
    "a sheet with a stray quotation mark was misread, and the dividend went to the wrong members",
    "no sheet was misread",
)
