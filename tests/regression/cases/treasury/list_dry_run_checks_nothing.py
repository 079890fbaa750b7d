"""`pay --dry-run` passes a list that the real command refuses.

A dry run is to make the same checks, and those of the sender's rights and money. That of a list passes for a
stranger with no coins, and for an id that differs only in case from a paid one. With --control the same is
tried of a dividend.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop, file

coop = Coop()
rows = file("refund.csv", "member,amount\n1001,5\n")
payment = ("dividend", 5) if CONTROL else ("pay", rows, "--rows", 1, "--total", 5)
coop.do("grant", 1, "--id", "may")
stranger = coop.run(*payment, "--id", "june", "--dry-run", key=coop.new_key("stranger.json")[0])
taken = coop.run(*payment, "--id", "May", "--dry-run")
assert coop.run(*payment, "--id", "May").returncode != 0
verdict(
    0 in (stranger.returncode, taken.returncode), "the dry run passed what must fail", "both dry runs fail"
)
