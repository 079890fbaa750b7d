// The fee that a page shows, when its node does not know of a rise. In Chromium, on a real node.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { type ChainInfo, parseCoins } from "../client/index.ts";
import { launch, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";
import { SmallCoop } from "./small-coop.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const coop = new SmallCoop(net, await net.createTreasury(crowd(3)));
const [ann, clerk, known] = [
  await net.key(),
  await net.clerkOf(coop.fund),
  await net.client.chain(),
];

/** A withdrawal's page, whose node goes on telling it these `terms`. */
async function page(t: TestContext, id: string, terms: ChainInfo) {
  const { proposal = "" } = await coop.run(
    "withdraw",
    ann.address,
    "5",
    "--id",
    id,
    "--key",
    clerk,
  );
  const tab = await visit(t, browser, net.api);
  await tab.page.route(/\/v1\/chain(\?|$)/, (route) => route.fulfill({ json: terms }));
  await tab.open("proposal", coop.fund, proposal);
  await tab.useKey(ann);
  return { ...tab, fee: await tab.page.getByText("Fee: at most").innerText() };
}

test("under rules that sign no price, a fee is not promised", async (t) => {
  const { fee } = await page(t, "old", { ...known, rules: 5 });
  assert.match(fee, /unless the price has risen/);
});

test("an approval never pays more than its page has shown", async (t) => {
  const tab = await page(t, "new", known);
  const [, shown = ""] = /^Fee: at most ([\d.]+) coins$/.exec(tab.fee) ?? assert.fail(tab.fee);
  await net.run(
    "chain",
    "propose",
    "--set",
    "unit_price=1000",
    "--key",
    `${net.node(0).home}/key.json`,
  );
  await until(async () => (await net.client.chain()).params.unit_price === "1000");
  const before = BigInt((await net.client.account(ann.address)).balance);
  await tab.press("Sign and approve");
  await tab.see(/Your approval (is final|does not count)/);
  const paid = before - BigInt((await net.client.account(ann.address)).balance);
  assert.ok(paid >= 0n && paid <= BigInt(parseCoins(shown, 6)), `it paid ${paid}`);
  await tab.see(/does not count.*a unit now costs/);
});
