"""An officer whose seat is their member's account cannot approve in the console.

`treasury officers` takes a member's account, and `approve --account` works for it. console.md says that an
officer needs only a browser and their key file. But the page says "This key is no officer's", and offers no
way to approve or revoke. With --control the key's own address has the seat.
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop()
net, (key, account) = coop.net, coop.join(1001)
own = net.json("key", "show", key)["address"]
seat = own if CONTROL else account
net.json("transfer", seat, 10)
net.json("transfer", net.address(), 0, "--account", seat, key=key)
coop.do("officers", net.address(), seat, "--threshold", 2)
proposal = coop.do("withdraw", net.payee("builder"), 5)["proposal"]
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByText(/Sign and approve|no officer's/).waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
assert coop.do("approve", proposal, "--account", seat, key=key)["decision"] == "done"
verdict("no officer's" in text, f"an officer is told: {text[:80]}", "the page offers the approval")
