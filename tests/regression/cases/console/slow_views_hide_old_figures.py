"""While views are slow, the console shows a balance that is 20 s old or more, and no banner.

Each view takes 10 s, and the status is prompt. The treasury's page reads the balance at once and shows it
when its views are in. Every answer that arrives clears the warning for 7 s, however long it took. A coin is
deposited each second, so the balance tells its own age. With --control the views are prompt.
"""

import threading
import time

from harness.addresses import sheet, someone
from harness.case import say, verdict
from harness.net import Net
from harness.web import in_browser

net = Net()
treasury = net.treasury(sheet([("ann", someone("ann"), 1)]))["treasury"]
net.json("treasury", "dividend", treasury, 1000, "--id", "Q1")


def deposit() -> None:
    while True:
        net.attempt("transfer", treasury, 1, "--wait", "none")
        time.sleep(1)


threading.Thread(target=deposit, daemon=True).start()
looks = in_browser(
    net,
    f"""
  await open("treasury/{treasury}");
  await page.getByText("Coins held").waitFor();
  const late = (route) => setTimeout(() => route.continue().catch(() => {{}}), 10_000);
  if (!control) await page.route(/\\/view/, late);
  const looks = [];
  for (let turn = 0; turn < 70; turn += 1) {{
    await page.waitForTimeout(1000);
    const {{ balance }} = await (await fetch("{net.api(0)}/v1/accounts/{treasury}")).json();
    const text = await page.locator("main").innerText();
    const shown = Number(/Coins held\\s+([\\d.]+)/i.exec(text)[1]);
    looks.push([balance / 1e6 - shown, /may be old|out of date/.test(text)]);
  }}
  return looks;
""",
)
say("seconds behind, * with a banner:", *(f"{age:.0f}{'*' * marked}" for age, marked in looks))
unmarked = [age for age, marked in looks if age >= 15 and not marked]
bad = f"in {len(unmarked)} looks of 70 a balance up to {max(unmarked, default=0)} s old had no banner"
verdict(unmarked, bad, "every old figure was marked")
