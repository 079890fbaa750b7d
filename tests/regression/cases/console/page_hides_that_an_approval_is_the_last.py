"""While a payout runs, a proposal's page does not say that an approval would be the last.

Three of three officers must approve a withdrawal. Ann has, and Bob's approval waits behind a dividend.
console.md says that the page tells an officer if theirs is the last. It shows Cy "1 of 3", with no word of
Bob's or of the money, and his press pays it. With --control no payout runs.
"""

import json

from harness.case import CONTROL, verdict, wait_for
from harness.coop import Coop
from harness.web import in_browser

coop = Coop(4_000, sets=["block_units=250", "max_live=10"])
net, builder = coop.net, coop.net.payee("builder")
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 3)
withdrawal = coop.do("withdraw", builder, 500, key=ann)["proposal"]
if CONTROL:
    coop.do("approve", withdrawal, key=bob)
else:
    dividend = coop.do("dividend", 1_000, "--id", "q1", key=ann)["proposal"]
    coop.do("approve", dividend, key=bob)
    net.begin("running", *coop.words("approve", dividend), key=cy)
    net.begin("waiting", *coop.words("approve", withdrawal), key=bob)
steps = f"""await open("proposal/{coop.at}/{withdrawal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(cy))});
  await page.getByText("Sign and approve").waitFor();
  const text = await page.locator("main").innerText();
  await page.getByText("Sign and approve").click();
  await page.getByText(/Your approval is (waiting|final)/).waitFor();
  return text;"""
text = " ".join(in_browser(net, steps).split())
wait_for(lambda: net.balance(builder) > 1, 120, "the withdrawal")
verdict("the last approval" not in text, f"it was the last, and the page said: {text}", "it said so")
