"""A payment's page says "You have paid this" for a payment that was cancelled, and the shop gets nothing.

The member presses Pay, and a proxy loses the request. They cancel its nonce with their key file, as the
manual says for an unknown outcome. The page asks what has used the nonce, gets the cancel, and takes its
success for the payment's. With --control nothing is lost or cancelled.
"""

from harness.addresses import someone
from harness.case import say, verdict
from harness.members import cooperative, join
from harness.net import Net
from harness.phones import as_member

STEPS = r"""
  const { execFileSync } = await import("node:child_process");
  const run = (...words) =>
    execFileSync(given.member[0], [...given.member.slice(1), ...words], { stdio: "ignore" });
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  await own.open(`join/${given.treasury}/1001`);
  await own.press("Make a passkey");
  run("account", "add-key", (await own.page.locator(".qr").getAttribute("data-link")).split("/").at(-1));
  await own.page.waitForURL(/#\/member/);

  await own.open(`pay/${given.shop}/5/order-1042`);
  if (!given.control) await own.page.route("**/v1/transactions?*", (it) => it.fulfill({ status: 504 }));
  const [sent] = await Promise.all([own.page.waitForRequest("**/v1/transactions?*"), own.press("Pay")]);
  if (!given.control) run("cancel", "--nonce", `${sent.postDataJSON().nonce}`);
  await own.page.waitForTimeout(5_000);
  return own.text();
"""

net, shop = Net(), someone("shop")
treasury = cooperative(net)
key, account = join(net, treasury, 1001)
net.json("transfer", account, 20)
page = as_member(net, STEPS, treasury=treasury, shop=shop, member=net.command("--account", account, key=key))
say("the page says:", page)
paid = net.balance(shop)
verdict("You have paid" in page and not paid, f"the shop has {paid}")
