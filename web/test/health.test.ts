// What the console says when its node or the chain is in trouble, in Chromium on real nodes.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { launch, visit } from "./browser.ts";
import { Devnet, endless, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(4), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const load = await net.deployLoad();
const running = await net.client.submit(net.signer.sign(endless(load)));
await until(async () => (await net.client.transaction(running))?.progress);
const waiting = await net.client.submit(net.signer.sign(load.call("count", {}, 1000)));

const TIME_LEFT = /about .* left|for about/;

test("a paused node gets a banner within 15 s, which goes when it wakes", async (t) => {
  const { page, open, see, miss, shoot } = await visit(t, browser, net.api);
  await open();
  await see(TIME_LEFT);
  await net.pausing([0], async () => {
    await page.getByText("The node does not answer").waitFor({ timeout: 15_000 });
    await miss(TIME_LEFT);
    await shoot("paused");
  });
  await see(TIME_LEFT);
  await miss("does not answer");
});

test("the producers' page names the one that is silent, and the margin that is left", async (t) => {
  const { page, open, see, shoot } = await visit(t, browser, net.api);
  const margin = () =>
    page.locator(".figure", { hasText: "Margin for finality" }).locator("strong").textContent();
  await open();
  await page.getByText("Their health").click();
  await until(async () => (await margin()) === "1");
  const name = (await net.client.genesis()).producers[2]?.name ?? "";
  await net.pausing([2], async () => {
    await see("unreachable");
    await page.locator("tr", { hasText: name }).getByText("unreachable").waitFor();
    await until(async () => (await margin()) === "0");
    await shoot("producers");
  });
});

test("a chain that has stopped has no rate and no time left, on an open page or a new one", async (t) => {
  const [early, late] = [await visit(t, browser, net.api), await visit(t, browser, net.api)];
  const rate = () =>
    early.page.locator(".figure", { hasText: "Rate" }).locator("strong").textContent();
  await early.open();
  await until(async () => /^\d/.test((await rate()) ?? ""));
  await net.pausing([2, 3], async () => {
    await early.see("may be out of date");
    assert.equal(await rate(), "–");
    await early.see("prepaid units");
    await early.miss(TIME_LEFT);
    await early.shoot("halted");
    await late.open("transaction", waiting);
    await late.see("Number 1 in line.");
    await late.see("may be out of date");
  });
  await late.see("Number 1 in line, for about");
});

test("a device whose clock is wrong is not told that blocks have stopped", async (t) => {
  const { page, open, see, miss } = await visit(t, browser, net.api);
  await page.clock.setFixedTime(Date.now() + 3_600_000);
  await open();
  await see(TIME_LEFT);
  await miss("No new blocks");
});

test("a proof that fails later takes the badge and the old balance away", async (t) => {
  const { page, open, see, miss } = await visit(t, browser, net.api);
  const { address } = await net.user("777");
  await open("account", address);
  await see("verified in this browser");
  await see("777.00");
  const json = { ...(await net.client.balanceProof(address)), balance: "1" };
  await page.route("**/proof?*", (route) => route.fulfill({ json }));
  await see("the proof is not valid");
  await miss(/777\.00|verified in this/);
});

test("another chain on the same port leaves nothing of the old one in view", async (t) => {
  const first = await Devnet.start(1);
  const { open, see, miss, shoot } = await visit(t, browser, first.api);
  await open("account", (await first.user("777")).address);
  await see("verified in this browser");
  await first.stop();
  const second = await Devnet.start(1, "--base-port", new URL(first.api).port);
  t.after(() => second.stop());
  await see("now serves another chain");
  await miss(/777\.00|verified in this/);
  await shoot("other-chain");
});
