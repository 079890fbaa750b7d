"""The manual asks for a browser from 2024 or later. Chrome and Edge got Ed25519 in WebCrypto only in May
2025, and the console needs it wherever passkeys lack PRF. The case takes that one algorithm away. The member
makes a passkey, is told that the browser is too old, and gets no account. With --control the algorithm is
there.
"""

from harness.case import ROOT, say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const window = await ordinaryWindow();
  if (!given.control) await window.addInitScript(() => {
    const generate = crypto.subtle.generateKey.bind(crypto.subtle);
    crypto.subtle.generateKey = async (kind, ...rest) => {
      if ((kind.name ?? kind) === "Ed25519") throw new DOMException("no such algorithm", "NotSupportedError");
      return generate(kind, ...rest);
    };
  });
  const own = await tab(window);
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see(/Your money|too old/);
  return { said: await own.text(), passkeys: (await own.passkeys()).length };
"""

coop = Coop()
seen = as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"])
say(seen)
is_promised = "from 2024 or later" in (ROOT / "docs/tasks/member.md").read_text()
verdict(
    is_promised and "too old" in seen["said"],
    "a browser that the manual allows cannot claim",
    "the manual is right",
)
