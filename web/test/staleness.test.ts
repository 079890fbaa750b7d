// No page shows an old figure as current, whichever of its reads fails. In Chromium, on real nodes.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Key } from "../client/index.ts";
import { launch, type Visit, visit } from "./browser.ts";
import { crowd, Devnet, endless, PROGRAM, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const OLD = "could not be refreshed";

const gone = ({ page }: Visit, text: string) => page.getByText(text).waitFor({ state: "detached" });

test("the overview loses its rate and says so when only its blocks cannot be read", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open();
  await tab.see("median of");
  await tab.page.route(/\/v1\/activity/, (route) => route.fulfill({ status: 502 }));
  await gone(tab, "median of");
  await tab.see(OLD);
  await tab.page.unrouteAll();
  await tab.see("median of");
  await gone(tab, OLD);
});

test("a contract's lock is marked as old while the contract cannot be read", async (t) => {
  const load = await net.deployLoad();
  const long = net.signer.sign(endless(load));
  await net.client.submit(long);
  const tab = await visit(t, browser, net.api);
  await tab.open("account", load.info.address);
  await tab.see("held by computation");
  await tab.page.route(/\/v1\/contracts\//, (route) => route.fulfill({ status: 502 }));
  await net.send({ type: "cancel", nonce: long.nonce });
  await tab.see(OLD);
});

test("a view that is never answered is asked again within seconds", async (t) => {
  const fund = await net.createTreasury(crowd(3));
  const ballot = (...words: string[]) => net.run("treasury", "ballot", ...words, "--id", "agm");
  await ballot("open", fund, "Merge?");
  const tab = await visit(t, browser, net.api);
  await tab.open("ballot", fund, "agm");
  await tab.see("Merge?");
  const lost = tab.page.waitForRequest(/\/view\?/);
  await tab.page.route(/\/view\?/, () => {}, { times: 1 });
  await lost;
  await ballot("close", fund);
  await ballot("tally", fund);
  // The client itself gives a view a minute.
  await tab.page.getByText("of all shares voted").waitFor({ timeout: 40_000 });
});

test("figures that took long to come are marked as old when they do", async (t) => {
  const fund = await net.createTreasury(crowd(3));
  const tab = await visit(t, browser, net.api);
  await tab.page.route(/\/view\?/, async (route) => {
    await setTimeout(3_500);
    await route.continue().catch(() => {});
  });
  await tab.open("treasury", fund);
  await tab.see("Coins held");
  await tab.page.getByText(OLD).waitFor({ timeout: 2_000 });
  await tab.page.unrouteAll();
  await gone(tab, OLD);
});

test("a treasury that is missing at first is shown once the node has it", async (t) => {
  const fund = await net.createTreasury(crowd(3));
  const tab = await visit(t, browser, net.api);
  const json = { code: "not_found", message: "not yet" };
  await tab.page.route(/\/v1\/contracts\//, (route) => route.fulfill({ status: 404, json }));
  await tab.open("treasury", fund);
  await tab.see("There is no treasury");
  await tab.page.unrouteAll();
  await tab.see("Coins held");
});

test("what a hidden tab has not refreshed is marked before it is seen again", async (t) => {
  const tab = await visit(t, browser, net.api);
  const hide = (value: boolean) =>
    tab.page.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  await tab.open();
  await tab.see("median of");
  await hide(true);
  await tab.see(OLD);
  await net.pausing([0], async () => {
    await hide(false);
    await gone(tab, "median of");
    await tab.see(/could not be refreshed|does not answer/);
  });
  await tab.see("median of");
});

test("a node that was restored from a backup is not believed by the pages that were open", async (t) => {
  const lone = await Devnet.start(1, "--block-time", "100ms");
  const [{ home }, backup] = [lone.node(0), join(lone.dir, "backup")];
  await until(async () => (await lone.client.status()).final_height > 0);
  await lone.pausing([0], () => cp(join(home, "data"), backup, { recursive: true }));
  const early = (await lone.client.status()).final_height;
  await until(async () => (await lone.client.status()).final_height > early + 100);
  const { id } = await lone.send({ type: "transfer", to: Key.generate().address, amount: "1" });
  const tab = await visit(t, browser, lone.api);
  await tab.open("transaction", id);
  await tab.see("succeeded");
  await setTimeout(1_500);
  await lone.halt();
  await rm(join(home, "data"), { recursive: true });
  await cp(backup, join(home, "data"), { recursive: true });
  const node = spawn(PROGRAM, ["node", "--home", home, "--trust-disk"], { stdio: "ignore" });
  t.after(async () => {
    node.kill();
    await once(node, "exit");
    await rm(lone.dir, { recursive: true });
  });
  for (const _ of ["still open", "reloaded"]) {
    await tab.see("may have lost later blocks");
    await tab.see("It may also have been lost when the chain was restarted");
    await tab.miss(/succeeded|is behind/);
    await tab.page.reload();
  }
  // A client that knew the lost blocks goes on too.
  assert.equal(await lone.client.transaction(id), null);
});

test("a figure is as old as the load that brought it, however lately that ended", async (t) => {
  const fund = await net.createTreasury(crowd(3));
  const tab = await visit(t, browser, net.api);
  await tab.open("treasury", fund);
  await tab.see("1,000,000");
  // The balance is read at once, and shown when the views are in.
  await tab.page.route(/\/view\?/, async (route) => {
    await setTimeout(8_000);
    await route.continue().catch(() => {});
  });
  await net.run("transfer", fund, "234567");
  const shown = await tab.page.waitForFunction(() => {
    const text = document.querySelector("main")?.textContent;
    return text?.includes("1,234,567") && text;
  });
  await setTimeout(1_000);
  assert.match(`${await shown.jsonValue()}`, new RegExp(OLD));
  assert.match(await tab.page.locator("main").innerText(), new RegExp(OLD));
  await tab.page.unrouteAll({ behavior: "ignoreErrors" });
  await gone(tab, OLD);
});

test("what was loaded before the device slept is marked once it wakes", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("account", net.signer.address);
  await tab.see("verified in this browser");
  // Only the date shows a sleep. No timer runs out, as the reads go on being answered.
  await tab.page.evaluate(() => {
    const now = Date.now;
    let sleptMs = 0;
    Date.now = () => now() + sleptMs;
    setInterval(() => {
      sleptMs += 3_600_000;
    }, 1_000);
  });
  await tab.page.getByText(OLD).waitFor({ timeout: 30_000 });
});
