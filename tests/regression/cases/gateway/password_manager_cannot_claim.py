"""A member keeps passkeys in a password manager that has no PRF, and whose reply lacks `getPublicKey` and
`getPublicKeyAlgorithm`. That is imitated here. The key is in the reply's `attestationObject` all the same.
The page makes a passkey, and then shows a JavaScript error. With --null the key is given as null, which is
refused in plain words. With --control the reply is Chromium's own.
"""

import sys

from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const phone = await tab(await ordinaryWindow());
  if (!given.control) await phone.page.addInitScript((isNull) => {
    const it = AuthenticatorAttestationResponse.prototype;
    if (isNull) it.getPublicKey = () => null;
    else for (const name of ["getPublicKey", "getPublicKeyAlgorithm"]) delete it[name];
  }, given.null);
  await phone.open(given.link);
  await phone.press("Set up my account");
  await phone.see(/Your money|not a function|nothing was done/);
  return { said: await phone.text(), passkeys: (await phone.passkeys()).length };
"""

coop = Coop(settings=["chain.archive=true"])
seen = as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"], null="--null" in sys.argv)
say(f"with {seen['passkeys']} passkey made:", seen["said"])
verdict("not a function" in seen["said"], "the claim ended in a JavaScript error", "it ended in plain words")
