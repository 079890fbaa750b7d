// What the console says of a transaction that it signed earlier. In Chromium, on real nodes.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Key, Treasury } from "../client/index.ts";
import { launch, type Visit, visit } from "./browser.ts";
import { Devnet, PROGRAM, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

async function cancelled(t: TestContext, on: Devnet, id: string): Promise<Visit> {
  const tab = await visit(t, browser, on.api);
  await tab.open("transaction", id);
  await tab.useKey(await on.key());
  await tab.press("Cancel this transaction");
  await tab.press("Sign and cancel");
  await tab.page.locator(".notice.good", { hasText: "Your cancel worked" }).waitFor();
  return tab;
}

/** Makes the node seem to have deleted every block so far. */
async function prune({ page }: Visit, on: Devnet, forgotten: (id: string) => boolean) {
  const status = await on.client.status();
  const json = { ...status, first_height: status.final_height + 1_000_000 };
  await page.route(/\/v1\/status/, (route) => route.fulfill({ json }));
  await page.route(
    ({ pathname }) => /^\/v1\/transactions\/\w+$/.test(pathname) && forgotten(pathname.slice(-64)),
    (route) => route.fulfill({ status: 404, json: { code: "not_found", message: "" } }),
  );
}

test("a cancel that a restore has undone is not said to have worked", async (t) => {
  const lone = await Devnet.start(1);
  const [{ home }, backup] = [lone.node(0), join(lone.dir, "backup")];
  const { id } = await lone.waitingCall();
  await lone.send({ type: "transfer", to: Key.generate().address, amount: "1" });
  await lone.pausing([0], () => cp(join(home, "data"), backup, { recursive: true }));
  const tab = await cancelled(t, lone, id);
  const notes = await tab.page.evaluate(() => localStorage.getItem("marrowgate.sent") ?? "");
  const { final_height: lost } = await lone.client.status();
  await lone.halt();
  await rm(join(home, "data"), { recursive: true });
  await cp(backup, join(home, "data"), { recursive: true });
  const node = spawn(PROGRAM, ["node", "--home", home, "--trust-disk"], { stdio: "ignore" });
  t.after(async () => {
    node.kill();
    await once(node, "exit");
    await rm(lone.dir, { recursive: true });
  });
  await until(async () => (await lone.client.status()).final_height > lost);
  const isUndone = async () => {
    await tab.page.reload();
    await tab.see("Number 1 in line");
    await tab.see(/Your cancel|does not know your cancel/);
    await tab.miss("Your cancel worked");
    await tab.useKey(await lone.key());
    await tab.see("Cancel this transaction");
  };
  await isUndone();
  // Nor if the member comes back only once the node has deleted the blocks of that time.
  await tab.page.evaluate((text) => localStorage.setItem("marrowgate.sent", text), notes);
  await prune(tab, lone, (asked) => asked !== id);
  await isUndone();
});

test("a cancel's outcome outlasts the blocks that held it", async (t) => {
  const { id, unlock } = await net.waitingCall();
  t.after(unlock);
  const tab = await cancelled(t, net, id);
  await prune(tab, net, () => true);
  await tab.page.reload();
  await tab.see("Your cancel worked");
});

for (const [how, leave] of [
  ["for another of the console's", ({ open }: Visit) => open("producers")],
  ["altogether", ({ page }: Visit) => page.goto("about:blank")],
] as const) {
  test(`a vote on a slow link is counted or reported, though its page is left ${how}`, async (t) => {
    const ann = await net.user("1");
    const fund = await net.createTreasury([["ann", ann.address, 1]]);
    await net.run("treasury", "ballot", "open", fund, "--id", "hall", "Build a hall?");
    const tab = await visit(t, browser, net.api);
    await tab.open("ballot", fund, "hall");
    await tab.useKey(ann);
    await tab.page.getByLabel("yes", { exact: true }).check();
    await tab.see("Fee: at most");
    await tab.page.route(/\/v1\//, (route) => setTimeout(600).then(() => route.continue()));
    await tab.press("Sign and vote");
    await setTimeout(800);
    await leave(tab);
    await tab.page.unrouteAll({ behavior: "ignoreErrors" });
    await tab.open("ballot", fund, "hall");
    if (how === "altogether") await tab.useKey(ann);
    await tab.see(/Your vote for yes is (final|unknown)|You have not voted/);
    await tab.miss("You have not voted");
    const treasury = (await Treasury.open(net.client, fund)) ?? assert.fail();
    const isCounted = (await treasury.standing("hall", { Id: "ann" }))?.choice === 0;
    await tab.see(isCounted ? "You voted yes" : "Your vote for yes is");
  });
}
