"""The same list is paid twice with no warning, if its second approval is given in the console.

The clerk proposes the refund, and later, unsure of that, proposes the same file under another id. Nothing
is paid yet, so the command does not warn. The officer approves the first. `treasury proposals` and
`approve` would now say "This pays AGAIN" of the second, but its page in the console says nothing of it.
With --control the officer reads `treasury proposals`.
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.web import in_browser

coop = Coop()
clerk, address = coop.net.officer()
coop.do("appoint", address, "--clerk")
words = ("pay", file("refunds.csv", "member,amount\n1001,50\n1002,20\n"), "--rows", 2, "--total", 70)
first, second = (coop.do(*words, "--id", id, key=clerk)["proposal"] for id in ("refund-2027", "refunds"))
coop.do("approve", first)

steps = f"""
  await open("proposal/{coop.at}/{second}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(coop.net.key))});
  await page.getByText(/last approval|cannot be approved/).first().waitFor();
  await page.getByText("1002").first().waitFor();
  await page.locator("main", {{ hasNotText: "Loading…" }}).waitFor();
  return page.locator("main").innerText();"""
shown = coop.run("proposals").stdout if CONTROL else in_browser(coop.net, steps)
verdict(
    "refund-2027" not in shown,
    "the page offers to pay a list again, and does not name the like one that was paid",
    "the officer is warned",
)
