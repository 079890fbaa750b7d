"""A payment's link that a block has denied can never be paid in the console, although the account has thawed.

A member presses Pay in the slot in which their laptop objects to its removal, so the block denies the
payment. Both devices then end the dispute. The link's page still says that the account is frozen, and Pay
does nothing, since it signs the very bytes that were denied. With --control the link has another reference.
"""

from harness.case import verdict
from harness.coop import Coop
from harness.phones import as_member

STEPS = """
  const { execFileSync } = await import("node:child_process");
  const laptop = (...words) => execFileSync(given.laptop[0], [...given.laptop.slice(1), "account", ...words]);
  const height = async () => (await (await fetch(`${given.api}/v1/status`)).json()).confirmed_height;
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("In and out");
  await own.open(`add-key/${given.added}`);
  await own.press("Yes, add my device");
  await own.see("can now use");
  await own.open("devices");
  await own.press("Remove");
  await own.see("is removed on");
  await own.open(`pay/${given.shop}/10/rent`);
  await own.page.getByRole("button", { name: "Pay", exact: true }).click({ trial: true });
  for (const before = await height(); (await height()) === before; );
  laptop("object", "--wait", "none");
  await own.press("Pay");
  await own.see("It was not paid");
  await own.press("End the dispute");
  laptop("end-dispute");
  await own.page.getByText("Your account is frozen").waitFor({ state: "hidden" });
  await own.open(`pay/${given.shop}/10/${given.control ? "rent-2" : "rent"}`);
  await own.page.reload();
  await own.press("Pay");
  await own.see("You have paid this").catch(() => {});
  return own.text();
"""

coop = Coop(block_time="3s")
net, account, (key, added) = coop.net, coop.account(1001), coop.new_key("laptop")
net.json("transfer", account, 100, "--wait", "none")
link, shop = coop.invite(1001)["links"][0]["link"], net.payee("shop")
laptop = net.command("--account", account, key=key)
text = as_member(net, STEPS, link=link, added=added, shop=shop, api=net.api(0), laptop=laptop)
verdict(net.balance(shop) == 1, f"the thawed account cannot pay the link: {text}", "it is paid")
