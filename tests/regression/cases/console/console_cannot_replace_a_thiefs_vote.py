"""A thief's vote with the greatest date cannot be replaced from the console by its member's new key.

The contract would take her vote, since it compares only the dates of one key. But `last_cast_ms` gives the
thief's date to the new key, and the TypeScript client adds one, which fits no u64. The button stays off,
and the tally counts the thief's choice. With --control the thief's date is the present.
"""

import json
import time

from harness.addresses import crowd, sheet
from harness.case import CONTROL, say, third_release, verdict
from harness.net import Net, ballot
from harness.web import in_browser

net = Net(binary=third_release())
(lost, lost_at), (new, new_at) = net.user(), net.user()
made = net.treasury(sheet([*crowd(3), ("ann", lost_at, 90)]))
treasury = made["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
vote = {"ballot": "agm", "choice": 0, "cast_ms": str(int(time.time() * 1000) if CONTROL else 2**64 - 1)}
net.json("contract", "call", made["ballots"], "cast", json.dumps(vote), key=lost)
net.upgrade()
net.json("treasury", "move", treasury, "ann", new_at)
steps = f"""await open("ballot/{treasury}/agm");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(new))});
  await page.getByLabel("no", {{ exact: true }}).check();
  await page.waitForTimeout(2000);
  await page.getByRole("button", {{ name: "Sign and change vote" }}).click({{ timeout: 10_000 }}).then(
    () => page.getByText("is final").waitFor(), () => {{}});
  return page.locator("main").innerText();"""
say(" ".join(in_browser(net, steps).split()))
net.json(*ballot(treasury, "close", "agm"))
thiefs = net.json(*ballot(treasury, "tally", "agm"))["tally"][0]["voters"]
verdict(thiefs, "she could not vote, and the thief's vote was counted", "her vote replaced the thief's")
