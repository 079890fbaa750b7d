"""A ballot's page says that shares count as of the block that opened it, though an earlier one decides.

One of two officers proposes a ballot. Ann's shares then rise from 1 to 500, and the other officer approves.
The page says "Shares as of block N", where N is that last approval's block, in which Ann has 500. Her vote
weighs 1, by the record date. With --control her shares rise before the ballot is proposed.
"""

import json

from harness.addresses import sheet
from harness.case import CONTROL, capture, say, verdict
from harness.net import Net, ballot
from harness.web import in_browser

net = Net()
key, ann = net.user()
treasury = net.treasury(sheet([("ann", ann, 1)]))["treasury"]
(first, _), (second, _) = net.board(treasury, 2, 2)
opening, more = ballot(treasury, "open", "hall", "Build the hall?"), sheet([("ann", ann, 500)])
if not CONTROL:
    net.json(*opening, key=first)
for officer in (first, second):
    net.json("treasury", "import", treasury, more, "--yes", key=officer)
changed = net.height()
if CONTROL:
    net.json(*opening, key=first)
net.json(*opening, key=second)
steps = f"""await open("ballot/{treasury}/hall");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByText("with a weight of").waitFor();
  return page.locator("main").innerText();"""
text = in_browser(net, steps)
weight = int(capture(r"with a weight of (\d+)", text))
named = int(capture(r"as of block (\d+)", text)) if "as of block" in text else 0
say(f"Ann has had 500 shares since block {changed}. The page: as of block {named}, a weight of {weight}")
verdict(named > changed and weight != 500, "the page names a block whose shares do not count", "it is right")
