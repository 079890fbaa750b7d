"""An officer whose seat is an empty member's account cannot approve in the console, though the sponsor pays.

A member's fees are the sponsor's, and `treasury approve --account` succeeds with an empty account. The page
goes by the account's own balance, says "This key has too little for the fee" and disables the button. With
--control the account has a coin.
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop()
net, (key, seat) = coop.net, coop.join(1001)
if CONTROL:
    net.json("transfer", seat, 1)
coop.do("officers", net.address(), seat, "--threshold", 2)
proposal = coop.do("withdraw", net.payee("builder"), 5)["proposal"]
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByText("Sign and approve").waitFor();
  return page.locator('section[aria-label="Your answer"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
assert coop.do("approve", proposal, "--account", seat, key=key)["decision"] == "done"
verdict("too little" in text, f"the sponsor pays, and the page says: {text}", text)
