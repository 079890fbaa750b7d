"""While a payout runs, a proposal's page promises a payment for which that payout leaves no money.

The treasury holds 10,000, and a dividend of 9,000 is running. `treasury approve` refuses a withdrawal of
5,000, since the treasury will be short. console.md says that the page tells of an approval that would fail.
It says that this one "would carry this out". With --control the withdrawal is of 500.
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop(10_000, sets=["block_units=250", "max_live=10"])
net = coop.net
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 2)
withdrawal = coop.do("withdraw", net.payee("builder"), 500 if CONTROL else 5_000, key=ann)["proposal"]
dividend = coop.do("dividend", 9_000, "--id", "q1", key=ann)["proposal"]
payout = net.begin("running", *coop.words("approve", dividend), key=bob)
steps = f"""await open("proposal/{coop.at}/{withdrawal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(cy))});
  await page.getByText("Sign and approve").waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
must_fail = "short" in coop.run("approve", withdrawal, "--wait", "none", key=cy).stderr
assert net.status(payout) == "running"
verdict(must_fail and "would carry this out" in text, f"it must fail, and the page says: {text}", text)
