"""After any cancel at the fund, a proposal's page overlooks the payments that wait, though they still count.

The treasury holds 10,000. A small dividend runs, and the last approval of a withdrawal of 8,000 waits behind
it. Ann cancels a waiting proposal of something else, which lapses no other. `treasury approve` refuses a
second withdrawal of 5,000, since the money will be gone. The page offers it with no warning, and the approval
fails. With --control Ann cancels nothing.
"""

import json

from harness.case import CONTROL, say, verdict, wait_for
from harness.coop import Coop
from harness.web import in_browser

coop = Coop(4_000, sets=["block_units=250", "max_live=10"])
net, builder = coop.net, coop.net.payee("builder")
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 2)
first = coop.do("withdraw", builder, 8_000, key=ann)["proposal"]
second = coop.do("withdraw", net.payee("roofer"), 5_000, key=ann)["proposal"]
dividend = coop.do("dividend", 100, "--id", "q1", key=ann)["proposal"]
payout = net.begin("running", *coop.words("approve", dividend), key=bob)
net.begin("waiting", *coop.words("approve", first), key=bob)
slip = net.begin("waiting", *coop.words("withdraw", net.address(), 1), key=ann)
if not CONTROL:
    net.json("cancel", slip, key=ann)
assert "short" in coop.run("approve", second, "--wait", "none", key=cy).stderr
steps = f"""await open("proposal/{coop.at}/{second}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(cy))});
  await page.getByText("Sign and approve").waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
say(text)
assert net.status(payout) == "running"
wait_for(lambda: net.balance(builder) > 1, 180, "the first withdrawal")
verdict("too little" not in text, f"it must fail, and the page says: {text}", text)
