"""A code that 0.4.0's console made for a shop is refused after the upgrade, or gets another reference.

Under 0.4.0 a shop makes two codes on "Ask for a payment", for "Invoice 17" and for "Invoice 2027-0018". Such
a link ends in 16 random digits. Today's console takes those for a part of the reference. So it pays the first
with "Invoice 17/" and the digits, and shows no page for the second, whose reference it calls too long. With
--control the shop makes its codes after the upgrade.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, fourth_release, say, verdict
from harness.coop import Coop
from harness.phones import as_member
from harness.web import in_browser

REFERENCES = ["Invoice 17", "Invoice 2027-0018"]
ASK = f"""
  await page.addInitScript(() => {{
    navigator.share = async ({{ url }}) => (window.shared = url);
    navigator.clipboard = {{ writeText: async (url) => (window.shared = url) }};
  }});
  const links = [];
  await open("request/{someone("shop")}");
  for (const [index, reference] of {json.dumps(REFERENCES)}.entries()) {{
    await page.locator("input[name=coins]").fill(`${{5 + index}}`);
    await page.locator("input[name=memo]").fill(reference);
    await page.getByText("Show the code").click();
    await page.locator(`section[aria-label="For ${{5 + index}}"] button`).first().click();
    links.push(await page.evaluate(() => window.shared));
  }}
  return links;
"""
PAY = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.invitation);
  await own.press("Set up my account");
  await own.see("In and out");
  await own.open(given.links[0]);
  const [sent] = await Promise.all([own.page.waitForRequest("**/v1/transactions?*"), own.press("Pay")]);
  await own.see("You have paid this");
  await own.open(given.links[1]);
  await own.see(/cannot be shown|2027-0018/);
  return { memo: sent.postDataJSON().action.memo, second: await own.text() };
"""

coop = Coop(binary=fourth_release())
coop.do("dividend", 900, "--id", "dividend-2026")
if CONTROL:
    coop.net.upgrade()
links = in_browser(coop.net, ASK)
if not CONTROL:
    coop.net.upgrade()
say("the shop's links:", *links)
seen = as_member(coop.net, PAY, invitation=coop.invite(1001)["links"][0]["link"], links=links)
is_wrong = seen["memo"] != REFERENCES[0] or "cannot be shown" in seen["second"]
verdict(is_wrong, f"the first was paid with the reference {seen['memo']!r}. The second: {seen['second']}")
