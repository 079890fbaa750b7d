"""The page calls it safe to send a payment again, and pays twice if the same bill has been paid since.

A member types a payment on their phone, whose connection fails before the request arrives. They type the
same address, amount and reference on their laptop, which knows of no earlier try, and pay. Back on the phone,
the reloaded page says "It is safe to send it again", and nothing of the final like payment, though the node
is an archive. One press pays twice. With --control the phone only reviews the payment, and then it warns.
"""

from harness.addresses import someone
from harness.case import say, verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const type = async (device) => {
    await device.open(`pay/${given.shop}//order-7`);
    await device.page.getByLabel("Amount").fill("4");
    await device.page.getByLabel("Amount").press("Enter");
    await device.page.getByRole("button", { name: "Pay", exact: true }).waitFor();
  };
  const phone = await tab(await ordinaryWindow());
  await phone.open(given.link);
  await phone.press("Set up my account");
  await phone.see("From the cooperative");
  const laptop = await tab(await ordinaryWindow("laptop"), { passkeys: await phone.passkeys() });
  await laptop.open("member");
  await laptop.press("Sign in with your passkey");
  await laptop.see("From the cooperative");

  await type(phone);
  // The browser lets an intercepted retry go when its page reloads, so the loss is made in the page.
  await phone.page.evaluate(() => {
    const real = fetch;
    window.fetch = async (url, options) => {
      if (`${url}`.includes("/v1/transactions?")) throw new TypeError("Failed to fetch");
      return real(url, options);
    };
  });
  if (!given.control) await phone.press("Pay").then(() => phone.see("This may have been paid"));
  await phone.page.reload();

  await type(laptop);
  await laptop.press("Pay");
  await laptop.see("You have paid this");

  await phone.page.reload();
  await phone.page.waitForTimeout(3_000);
  const said = await phone.text();
  if (!said.includes("You paid the same"))
    await phone.press("Send it again").then(() => phone.see("You have paid this"));
  return said;
"""

coop, shop = Coop(settings=["chain.archive=true"]), someone("shop")
coop.do("dividend", 900, "--id", "dividend-2026")
say("the phone says:", as_member(coop.net, STEPS, link=coop.invite(1001)["links"][0]["link"], shop=shop))
paid = coop.net.balance(shop)
verdict(paid > 4_000_000, f"the shop has {paid} for a bill of 4000000")
