"""A row with more cells than the header is misread without a word, if the cells past the header are empty.

An unquoted comma in a name ("Smith, Bob") moves the year of joining into the shares column, and an unquoted
1,20,000 (a grouping that is read when it is quoted) becomes 1 share. Either row is wider than the header and
all other rows, but since its last column is blank that is not held against it. --control puts both cells in
quotes.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.counts import totals
from harness.net import Net

net, bad = Net(), False
ann, bob, cat = map(someone, "abc")
q = '"' * CONTROL
sheets = {
    f"member,address,name,joined,shares,notes\n1,{ann},Ann,2019,50,\n"
    f"2,{bob},{q}Smith, Bob{q},2021,10,\n3,{cat},Cat,2020,40,chair\n": [
        50,
        10,
        40,
    ],
    f"member,address,shares,phone,notes\n1,{ann},500,,\n2,{bob},{q}1,20,000{q},,\n3,{cat},20,,\n": [
        500,
        120000,
        20,
    ],
}
for text, want in sheets.items():
    (file := WORK / "members.csv").write_text(text)
    done = net.attempt("--json", "treasury", "create", file, *totals(3, sum(want)))
    if done.returncode:
        say("refused:", done.stderr)
        continue
    treasury = json.loads(done.stdout)["treasury"]
    net.json("transfer", treasury, 100)
    net.json("treasury", "dividend", treasury, 100, "--id", "q1")
    rows = net.json("treasury", "export", treasury, "--id", "q1")["rows"]
    got = [int(it["shares"]) for it in rows]
    say(
        "the sheet has the shares",
        want,
        "and the register",
        got,
        "so 100 coins went as",
        [int(it["amount"]) / 1e6 for it in rows],
    )
    bad |= got != want
verdict(
    bad,
    "a row that is wider than all others was misread, and the dividend paid by it",
    "no sheet was misread",
)
