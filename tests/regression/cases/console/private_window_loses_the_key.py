"""A member opens their invitation in a private window, on a device whose passkeys lack PRF. The page says
that it makes a passkey, uses the link up, and gives no warning. The account's only key goes when the window
closes, and the passkey, which is still there, opens nothing. With --control it is an ordinary window.
"""

import re

from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const window = await (given.control ? ordinaryWindow() : privateWindow());
  const first = await tab(window);
  await first.open(given.link);
  await first.see("Set up my account");
  let said = await first.text();
  await first.press("Set up my account");
  await first.see(/Your money|private|this browser/i);
  await first.page.waitForTimeout(2_000);
  said += " // " + await first.text();
  const passkeys = await first.passkeys();
  await window.close();

  const later = await tab(await ordinaryWindow(), { passkeys });
  await later.open("member");
  const signIn = later.press("Sign in with your passkey").catch(() => {});
  await later.see(/From the cooperative|That passkey|The passkey/);
  return { said, passkeys: passkeys.length, later: await later.text() };
"""

coop = Coop(settings=["chain.archive=true"])
coop.do("dividend", 900, "--id", "dividend-2026")
seen = as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"])
say("at the claim:", seen["said"])
say(f"the next day, with {seen['passkeys']} passkey:", seen["later"])
is_claimed = coop.net.json("account", "show", coop.account(1001))["keys"]
was_warned = re.search("private|this browser", seen["said"], re.IGNORECASE)
is_locked_out = is_claimed and "From the cooperative" not in seen["later"]
verdict(
    is_locked_out and not was_warned, "the member lost their only key unwarned", "no key was lost unwarned"
)
