"""A link's reference loses an end of 16 hex digits after a slash, so the shop cannot tell who paid what.

console.md says that a reference may have slashes. A shop numbers its invoices INV/2027010a00000001 and so on.
The console takes the number for one of its own random occasions, and pays with the reference "INV". For the
next invoice it says that the same reference was paid already. With --control the numbers have 15 digits.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("From the cooperative");
  await own.open(`pay/${given.shop}/5/${given.invoice}1`);
  const [sent] = await Promise.all([own.page.waitForRequest("**/v1/transactions?*"), own.press("Pay")]);
  await own.see("You have paid this");
  await own.open(`pay/${given.shop}/5/${given.invoice}2`);
  await own.page.waitForTimeout(2_000);
  return { memo: sent.postDataJSON().action.memo, next: await own.text() };
"""

coop = Coop(settings=["chain.archive=true"])
coop.do("dividend", 900, "--id", "dividend-2026")
invoice = "INV/2027010a000000" + ("" if CONTROL else "0")
link = coop.invite(1001)["links"][0]["link"]
seen = as_member(coop.net, STEPS, link=link, shop=someone("shop"), invoice=invoice)
say("the next invoice's page:", seen["next"])
verdict(seen["memo"] != f"{invoice}1", f"{invoice}1 was paid with the reference {seen['memo']}")
