"""The dry run of a list that has been paid, with the very same file, says that its id was paid "on other
terms: use a new id". So it reads as if these rows were still unpaid. With --control it is no dry run.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
terms = (file("list.csv", "member,amount\n1001,5\n"), "--id", "refund", "--rows", 1, "--total", 5)
coop.do("pay", *terms)
again = coop.run("pay", *terms, *["--dry-run"] * (not CONTROL))
verdict("other terms" in again.stderr, "the same list is said to have had other terms", "it is recognised")
