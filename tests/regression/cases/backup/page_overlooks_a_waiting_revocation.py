"""A proposal's page offers an approval that must fail, since a revocation that removes it waits ahead.

A dividend runs. Ann revokes a withdrawal that only she has approved, and that waits in line. `treasury
approve` refuses to send Bob's approval. The page tells him that his "may be the last approval, and carry this
out", and it fails. With --control Ann does not revoke.
"""

import json

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop(4_000, sets=["block_units=250", "max_live=10"])
net = coop.net
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 2)
withdrawal = coop.do("withdraw", net.payee("builder"), 500, key=ann)["proposal"]
dividend = coop.do("dividend", 100, "--id", "q1", key=ann)["proposal"]
payout = net.begin("running", *coop.words("approve", dividend), key=cy)
if not CONTROL:
    net.begin("waiting", *coop.words("revoke", withdrawal), key=ann)
steps = f"""await open("proposal/{coop.at}/{withdrawal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(bob))});
  await page.getByText("Sign and approve").waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
say(text)
assert net.status(payout) == "running"
done = coop.run("approve", withdrawal, key=bob)
verdict(done.returncode and "carry this out" in text, f"it must fail, and the page says: {text}", text)
