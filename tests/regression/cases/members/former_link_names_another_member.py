"""`invite` marks the link to Ada's earlier account with an id that is now Ben's, so Ben gets her dividend.

Ada (1001) is paid 300 into an account that she never claims, and later brings an address of her own. The
cooperative then renumbers its members: she becomes 1002, and Ben 1001. Inviting everyone prints her old
account as `1001 (former)`, which by the manual is an account that member 1001 has left. The office mails it
by its present list, and Ben claims it. Nothing in the file says otherwise. With --control nobody is
renumbered.

Promise: docs/reference/treasury.md, a member's "shares, dividends and votes follow them to a new id", and
docs/reference/members.md on links marked as former.

Cause: `Invitees::read` (crates/treasury/src/invitees.rs) takes the id that the register noted when the
account was left. `earlier_accounts`, which `void` uses, knows that those ids "may have been corrected or
given out again", and goes by the member's number.
"""

import csv
import io

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop

coop = Coop()
net, adas, bens = coop.net, coop.account(1001), coop.account(1002)
coop.do("dividend", 900, "--id", "d26")
coop.do("rekey", 1001, someone("ada"))
people = {"1001": "Ada", "1002": "Ben", "1003": "Cy"}
if not CONTROL:
    coop.do("rename", someone("ada"), 1002, bens, 1001)
    people |= {"1001": "Ben", "1002": "Ada"}

printed = net.attempt(*coop.words("invite", "--url", "https://pay.coop.example"))
holder = None
for at, row in enumerate(csv.DictReader(io.StringIO(printed.stdout))):
    person = people.get(row["member"].split()[0])
    claimed = net.json("claim", row["link"], key=coop.new_key(f"{at}.json")[0])["account"]
    say(f"the link marked {row['member']!r} goes to {person}, and opens", claimed)
    holder = person if claimed == adas else holder
say(f"{holder} holds Ada's earlier account, with {coop.coins(adas)} coins")
verdict(holder in ("Ben", "Cy"), "a link to Ada's money is marked with Ben's id", "it is marked with hers")
