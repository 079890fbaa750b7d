// What the console must make plain: reserved money, withdrawals, retired keys and slips of the hand.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { Key } from "../client/index.ts";
import { readable } from "../console/format.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { crowd, Devnet } from "./devnet.ts";

let net: Devnet;
let browser: Browser;
let treasury: string;
const lost = Key.generate();

before(async () => {
  [net, browser] = await Promise.all([Devnet.start(1), launch()]);
  treasury = await net.createTreasury([["ann", lost.address, 5], ...crowd(80)]);
  await net.run("treasury", "dividend", treasury, "900", "--id", "spring");
  await net.run("treasury", "withdraw", treasury, Key.generate().address, "7", "--id", "rent");
  for (const id of ["first", "second"]) {
    await net.run("treasury", "ballot", "open", treasury, "--id", id, "Agreed?");
  }
});

after(() => Promise.all([browser.close(), net.stop()]));

test("an account's page shows its waiting call, and that call's page no expiry", async (t) => {
  const [{ open, see, miss }, load] = [await visit(t, browser, net.api), await net.deployLoad()];
  const call = load.call("churn", { seed: 1, heap_bytes: 4096, spin: 100 }, 1_000_000_000);
  await net.client.submit(net.signer.sign(call));
  const user = await net.client.signer(await net.user("9"));
  const waiting = user.sign(load.call("count", {}, 1_500_000), Date.now() + 600_000);
  const id = await net.client.submit(waiting);
  await open("account", user.address);
  await see("Calls that have not ended");
  await see(/^1\.50$/);
  await open("transaction", id);
  await see(/Number 1 in line/);
  await see("Prepaid");
  await miss("Expires");
});

test("a treasury's page lists withdrawals, tells ballots apart, and keeps the member in view", async (t) => {
  const { open, see, page, press } = await visit(t, browser, net.api, PHONE);
  await open("treasury", treasury);
  for (const text of ["rent", "first", "second"]) await see(text);
  await page.getByLabel("Id or address").fill("ann");
  await press("Look up");
  await page
    .getByRole("region", { name: "A member's statement" })
    .getByRole("link", { name: "spring" })
    .click();
  await page
    .getByRole("region", { name: /member/i })
    .getByText("ann", { exact: true })
    .first()
    .waitFor();
  await press("Next");
  await see("26–50");
  await press("First");
  await see("1–25");
});

test("at 320 px no page is wider than the phone, and a banner stays in view", async (t) => {
  const narrow = { ...PHONE, viewport: { width: 320, height: 480 } };
  const { open, see, page } = await visit(t, browser, net.api, narrow);
  for (const route of [
    ["dividend", treasury, "spring"],
    ["treasury", treasury],
  ]) {
    await open(...route);
    await see(route[0] === "treasury" ? "rent" : "1–25");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
    const lines = await page.locator(".figure > :first-child").evaluateAll((labels) =>
      labels.map((label) => {
        const text = document.createRange();
        text.selectNodeContents(label);
        return text.getClientRects().length;
      }),
    );
    assert.deepEqual([...new Set(lines)], [1]);
  }
  await page.route(/\/v1\//, (route) => route.abort());
  const banner = page.locator(".banners .notice").first();
  await banner.waitFor();
  await page.locator("footer").scrollIntoViewIfNeeded();
  const [scrolled = 0, top = -1] = await banner.evaluate((it) => [
    scrollY,
    it.getBoundingClientRect().top,
  ]);
  assert.ok(scrolled > 400 && top >= 0 && top < 50, `${top} px after scrolling ${scrolled}`);
});

test("a running dividend has its name, also with terms and after an approval", async (t) => {
  const slow = await Devnet.start(1, "--set", "block_units=500", "--set", "max_live=20");
  t.after(() => slow.stop());
  const fund = await slow.createTreasury(crowd(2_500));
  const clerk = await slow.clerkOf(fund);
  const terms = ["--id", "autumn", "--round-to", "0.01", "--key", clerk];
  const { proposal = "" } = await slow.run("treasury", "dividend", fund, "900", ...terms);
  const { open, see } = await visit(t, browser, slow.api);
  await open("chain");
  await Promise.all([slow.run("treasury", "approve", fund, proposal), see("Dividend autumn")]);
});

test("a retired key is told that it was replaced, and a new one shows its address", async (t) => {
  const { open, see, press, useKey } = await visit(t, browser, net.api);
  await open("key");
  await press("Make and save a key file");
  await see(/^mg1\w{58}$/);
  await net.run("treasury", "move", treasury, "ann", Key.generate().address);
  await open("ballot", treasury, "first");
  await useKey(lost);
  await see("has been replaced by a new one");
});

test("an id with a slip in it is taken or explained", async (t) => {
  const { open, page, see } = await visit(t, browser, net.api);
  const { id } = await net.send({ type: "transfer", to: lost.address, amount: "1" });
  const field = page.getByLabel("Block, transaction, account or treasury");
  await open("");
  await field.fill(id.slice(1));
  await field.press("Enter");
  assert.match(await field.evaluate((it: HTMLInputElement) => it.validationMessage), /has 63/);
  await field.fill(`0x${id}.`);
  await field.press("Enter");
  await see("succeeded");
});

test("a failure's base units and milliseconds are shown as money and a date", () => {
  const short = readable("it needs 1500000 base units and the sender had 20: add money", 6);
  assert.equal(short, "it needs 1.50 coins and the sender had 0.00002 coins: add money");
  assert.match(
    readable("it expired at 1800000000000 ms, before", 6),
    /^it expired at .*2027.*, before$/,
  );
});

test("the producers' page shows a proposed change of the chain until it is decided", async (t) => {
  const pair = await Devnet.start(2);
  t.after(() => pair.stop());
  const as = (index: number) => ["--key", `${pair.node(index).home}/key.json`];
  const { proposal = "" } = await pair.run("chain", "propose", "--set", "unit_price=2", ...as(0));
  const { open, see, page } = await visit(t, browser, pair.api, PHONE);
  await open("producers");
  for (const text of [/^Change unit_price from 1 to 2\.$/, "1 of 2: node0", proposal])
    await see(text);
  await pair.run("chain", "approve", proposal, ...as(1));
  await page.getByText("A proposed change of the chain").waitFor({ state: "detached" });
});
