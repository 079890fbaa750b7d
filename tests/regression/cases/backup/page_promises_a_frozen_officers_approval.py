"""A proposal's page tells an officer whose account is frozen that their approval would carry the payment out.

The seat is a member's account, whose two keys are in dispute. The board's pages never learn of the freeze,
since only the member's pages call `keysOf`. So the page promises, signs, and then says that the approval "may
or may not count" and is to be signed again. It never names the freeze. With --control nobody objects.
"""

import json

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.web import in_browser

coop = Coop()
net, (key, seat) = coop.net, coop.join(1001)
net.json("transfer", seat, 10)
phone, its_key = coop.new_key("phone.json")
net.json("account", "add-key", its_key, "--account", seat, key=key)
coop.do("officers", net.address(), seat, "--threshold", 2)
proposal = coop.do("withdraw", builder := net.payee("builder"), 5)["proposal"]
net.json("account", "drop-key", its_key, "--account", seat, key=key)
if not CONTROL:
    net.json("account", "object", "--account", seat, key=phone)
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByText(/Sign and approve|frozen/).first().waitFor();
  const read = () => page.locator("main").innerText();
  if (!/frozen/.test(await read())) await page.getByText("Sign and approve").click();
  await page.getByText(/approval is (final|unknown)|frozen/).first().waitFor();
  return read();"""
text = " ".join(in_browser(net, steps).split())
say(text[-330:])
is_misled = net.balance(builder) == 1 and "frozen" not in text
verdict(is_misled, "the page promised the payment, and never named the freeze", "the page was right")
