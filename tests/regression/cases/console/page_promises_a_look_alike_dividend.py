"""A proposal's page promises a dividend that can never be paid, since one with a like id has been.

Ann proposes the dividend "q1", and the board then pays it as "Q1". The fund refuses a like id, and so does
`treasury approve`. console.md says that the page tells of an approval that would fail. It says that this
one "would carry this out", as if the members were to be paid again. With --control the paid one is "Q2".
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop()
net = coop.net
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 2)
proposal = coop.do("dividend", 100, "--id", "q1", key=ann)["proposal"]
for key in (ann, bob):
    coop.do("dividend", 100, "--id", "Q2" if CONTROL else "Q1", key=key)
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(cy))});
  await page.getByText("Sign and approve").waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
must_fail = "looks like" in coop.run("approve", proposal, key=cy).stderr
verdict(must_fail and "would carry this out" in text, f"it must fail, and the page says: {text}", text)
