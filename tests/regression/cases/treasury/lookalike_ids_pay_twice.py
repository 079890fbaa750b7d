"""Payment ids that differ only in spacing, or only in case, are both paid.

docs/reference/treasury.md says that the fund refuses an id which differs from a paid one "only in case,
spacing, ...". `likeness` only folds runs of spaces, so "2027 Q1" and "2027Q1", or "2027-Q2" and "2027 - Q2",
pass. And it lowers letter by letter, so Greek with a final sigma and Turkish with a dotless i differ from
their own capitals. --control retypes each id in a way that is caught. Release 0.3.0 makes the first payment,
since no new one has such a name.
"""

# The look-alike letters are the point.
# ruff: noqa: RUF001

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net

net, twice = Net(binary=third_release()), []
treasury = net.treasury(sheet([("a", someone("a"), 1)]))["treasury"]
pairs = [
    ("2027 Q1", "2027Q1", "2027  q1"),
    ("2027-Q2", "2027 - Q2", "2027–Q2"),
    ("Μάιος", "Μάιος".upper(), "μάιος"),
    ("Kasım", "Kasım".upper(), "kasım"),
]
for id, _, _ in pairs:
    net.json("treasury", "dividend", treasury, 10, "--id", id)
net.upgrade()
for id, twin, caught in pairs:
    again, before = caught if CONTROL else twin, net.balance(someone("a"))
    net.attempt("treasury", "dividend", treasury, 10, "--id", again)
    say(f"{id!r}, then {again!r}: the second paid", more := (net.balance(someone("a")) - before) / 1e6)
    twice += [id] * (more > 0)
verdict(bool(twice), f"paid twice under look-alike ids: {twice}", "every look-alike was refused")
