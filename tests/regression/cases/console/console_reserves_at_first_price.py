"""After a change of `unit_price`, the console misstates what a call that has not ended has reserved.

The producers raise the price from 1 to 10. A holder of 2,000 coins then sends a long call, which sets 1,000
aside. Her account's page works that out at the genesis's price, and shows 100 reserved beside a balance of
about 1,000. With --control the genesis has the price of 10.
"""

from harness.case import CONTROL, capture, say, verdict
from harness.changing import Changing
from harness.modules import SPIN, module
from harness.signing import COIN
from harness.web import in_browser

net = Changing(1, sets=["unit_price=10"] * CONTROL)
assert CONTROL or net.change("--set", "unit_price=10")
(key, address), contract = net.user(2000), net.deploy(module(SPIN))
net.begin(
    "running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**8, "--tip", 0, key=key
)
assert net.reach(net.get("/v1/status")["confirmed"]["height"])
set_aside = round(2000 - net.balance(address) / COIN)
steps = f"""await open("account/{address}");
  await page.getByText("Calls that have not ended").waitFor();
  return page.locator("main").innerText();"""
page = " ".join(in_browser(net, steps).split())
say(f"the call has set {set_aside} coins aside, and the page says:", page)
shown = capture(r"running (\S+)", page).replace(",", "")
verdict(
    shown != "unknown" and round(float(shown)) != set_aside,
    f"the console shows {shown} coins reserved, and {set_aside} are",
    "the console shows what is reserved",
)
