"""A shop's link that was paid at the second try says "It was not paid" when it is opened again, and is paid
twice.

A member pays all that they have. The sponsor holds one fee, and another member uses it first in the same
block, so the payment fails. "Try again" pays it, but under a random occasion that the shop's link does not
lead to. So that link goes on showing the failure, and its "Try again" pays again. With --control the sponsor
has enough for both members.
"""

from harness.addresses import someone
from harness.case import say, verdict
from harness.members import cooperative, join, link
from harness.net import Net
from harness.phones import as_member

STEPS = """
  const { execFileSync } = await import("node:child_process");
  const run = (...words) => execFileSync(words[0], words.slice(1), { stdio: "ignore" });
  const get = async (path) => (await fetch(given.api + path)).json();
  const coins = (units) => (units / 1e6).toFixed(6);
  const own = await tab(await ordinaryWindow(), { hasPrf: true });
  const button = (name) => own.page.getByRole("button", { name, exact: true });
  const press = async (name) =>
    (await button(name).waitFor(), await own.page.waitForTimeout(800), own.press(name));
  await own.open(given.link);
  await own.press("Set up my account");
  await own.see("Your money");
  const { sponsorship } = await get(`/v1/accounts/${given.account}/keys`);
  run(...given.sponsor, coins((given.control ? 1000 : 100) - sponsorship));

  await own.page.route("**/v1/transactions?*", async (request) => {
    const height = async () => (await get("/v1/status")).final_height, before = await height();
    while ((await height()) === before) await new Promise((go) => setTimeout(go, 20));
    run(...given.other);
    await request.continue();
  }, { times: 1 });
  const said = [];
  for (let visit = 0; visit < 3; visit++) {
    await own.page.goto("about:blank");
    await own.open(`pay/${given.shop}/5/order-1042`);
    await own.page.getByRole("button", { name: /^(Pay|Try again|Pay it a second time)$/ }).waitFor();
    said.push(`opened: ${await own.text()}`);
    if (await button("Try again").count()) await press("Try again");
    else if (!(await button("Pay").count())) continue;
    await press("Pay");
    await own.see(/It was not paid|You have paid this/);
    said.push(`then:   ${await own.text()}`);
    run(...given.income);
  }
  return said;
"""

net, shop = Net(block_time="1500ms"), someone("shop")
treasury = cooperative(net, sponsor="0.000250")
key, other = join(net, treasury, 1002)
account = net.json("treasury", "statement", treasury, 1001)["address"]
net.json("transfer", account, 5)
given = {
    "link": link(net, treasury, 1001),
    "sponsor": net.command("treasury", "sponsor", treasury),
    "income": net.command("transfer", account, 6),
    "other": net.command("--account", other, "transfer", net.address(), 0, "--wait", "none", key=key),
}
for page in as_member(net, STEPS, api=net.api(0), account=account, shop=shop, **given):
    say(page)
paid = [it["memo"] for it in net.json("history", shop)["entries"]]
verdict(len(paid) > 1, f"the shop has been paid {paid}")
