"""A member opens their invitation in a browser with no passkeys, such as the one inside a mail app. The page
says that it makes a passkey, so that the account needs their fingerprint. It makes none and says nothing of
that. The link is used up, the key stays in that app, and anyone who holds the device pays with no check. With
--control the browser has passkeys.
"""

from harness.addresses import someone
from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const window = await ordinaryWindow();
  if (!given.control) await window.addInitScript(() => delete window.PublicKeyCredential);
  const app = await tab(window);
  await app.open(given.link);
  await app.see(/passkey/i);
  const before = await app.text();
  try {
    await app.press("Set up my account");
    await app.see("Your money");
    const after = await app.text();
    await app.open(`pay/${given.shop}/250`);
    await app.press("Pay");
    await app.see("You have paid this.");
    return { before, after, passkeys: (await app.passkeys()).length };
  } catch {
    return { before, after: await app.text(), passkeys: null };
  }
"""

coop = Coop()
coop.do("dividend", 900, "--id", "dividend-2026")
seen = as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"], shop=someone("shop"))
say(seen)
is_misled = "It makes a passkey" in seen["before"] and "passkey" not in seen["after"]
verdict(
    is_misled and seen["passkeys"] == 0,
    "the page promised a passkey, made none, and pays with no check",
    "it did as it said",
)
