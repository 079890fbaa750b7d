// Cancelling from the console, in Chromium on real nodes.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { BrowserContextOptions } from "playwright-core";
import { type Action, Key, parseCoins, transactionId } from "../client/index.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { crowd, Devnet, endless, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(4), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const DECIDED = /Your cancel worked: \S+\.$|Nothing was cancelled(?!.*not final)/;
const LAPSES = /lapses the approvals/;

const owner = await net.user("10000");
const signer = await net.client.signer(owner);

/** A new contract, locked until `unlock`. */
async function locked() {
  const load = await net.deployLoad();
  const long = signer.sign(endless(load));
  const id = await net.client.submit(long);
  await until(async () => (await net.client.transaction(id))?.progress);
  return {
    load,
    id,
    unlock: () => net.client.send(signer.sign({ type: "cancel", nonce: long.nonce })),
  };
}

async function inLine(action: Action): Promise<string> {
  const id = await net.client.submit(signer.sign(action));
  await until(async () => (await net.client.transaction(id))?.waiting);
  return id;
}

async function asOwner(t: TestContext, id: string, options?: BrowserContextOptions) {
  const tab = await visit(t, browser, net.api, options);
  await tab.open("transaction", id);
  await tab.useKey(owner);
  const cancel = async () => {
    await tab.press("Cancel this transaction");
    await tab.press("Sign and cancel");
  };
  return { ...tab, cancel, badges: () => tab.page.locator(".heading .badge").allTextContents() };
}

for (const [look, options] of [
  ["desk", {}],
  ["phone", PHONE],
] as const) {
  test(`a double click on a ${look} only asks, wherever it falls on the button`, async (t) => {
    const { id, unlock } = await locked();
    const { page, see, press, sent, shoot } = await asOwner(t, id, options);
    const button = page.getByRole("button", { name: "Cancel this transaction" });
    for (const part of [0.05, 0.5, 0.95]) {
      const { width, height } = (await button.boundingBox()) ?? assert.fail();
      await button.dblclick({ position: { x: part * width, y: height / 2 }, delay: 60 });
      await see("Cancel it?");
      await shoot(`asked-${look}`);
      await press("Keep it");
    }
    await button.click();
    await page
      .getByRole("button", { name: "Sign and cancel" })
      .dispatchEvent("click", { detail: 2 });
    await setTimeout(1_000);
    assert.deepEqual(
      sent.filter((request) => request.includes('"cancel"')),
      [],
    );
    assert.equal((await net.client.transaction(id))?.status, "running");
    await unlock();
  });
}

test("a cancel that works says so, and counts the attached money as returned", async (t) => {
  const { load, unlock } = await locked();
  const id = await inLine(load.call("count", {}, 5_000_000, { value: parseCoins("40", 6) }));
  const before = BigInt((await net.client.account(owner.address)).balance);
  const { page, see, cancel, badges, shoot } = await asOwner(t, id);
  await cancel();
  await page.locator(".notice.good", { hasText: "Your cancel worked" }).waitFor();
  await see("45.00 coins: the 40.00 attached, and 5.00 of unused fee");
  await until(async () => (await badges()).join() === "cancelled,final");
  assert.equal(await page.locator("main .bad").count(), 0);
  await shoot("cancelled");
  const back = BigInt((await net.client.account(owner.address)).balance) - before;
  assert.ok(back > 44_999_000n && back <= 45_000_000n, `${back}`);
  await unlock();
});

test("a cancel that comes too late says for good that nothing was cancelled", async (t) => {
  const { load, unlock } = await locked();
  const id = await inLine(load.call("count", {}, 1000));
  const { page, see, cancel, badges, holdSending, shoot } = await asOwner(t, id, PHONE);
  const { held } = await holdSending();
  await cancel();
  const release = await held;
  await unlock();
  assert.equal((await net.client.wait(id)).status, "succeeded");
  release();
  await see("Nothing was cancelled");
  await until(async () => (await badges()).join() === "succeeded,final");
  await see("Nothing was cancelled");
  await page.reload();
  await see("Nothing was cancelled");
  await shoot("too-late");
});

test("an officer is warned that a cancel lapses the other withdrawal too", async (t) => {
  const slow = await Devnet.start(1, "--set", "block_units=250", "--set", "max_live=10");
  t.after(() => slow.stop());
  const fund = await slow.createTreasury(crowd(20_000));
  await slow.run("treasury", "dividend", fund, "1000", "--id", "q1", "--wait", "none");
  const officer = await slow.key();
  for (const id of ["rent", "wages"]) {
    await slow.run(
      "treasury",
      "withdraw",
      fund,
      officer.address,
      "5",
      "--id",
      id,
      "--wait",
      "none",
    );
  }
  const waiting = await until(async () => {
    const { calls } = await slow.client.openCalls(officer.address);
    return calls.length === 3 ? calls.filter(({ status }) => status === "waiting") : null;
  });
  const tab = await visit(t, browser, slow.api);
  await tab.open("transaction", waiting[0]?.id ?? "");
  await tab.useKey(officer);
  await tab.press("Cancel this transaction");
  await tab.see("Cancel it?");
  assert.equal(await tab.page.getByText(LAPSES).count(), 1);
});

test("a cancel outside a treasury warns of no approvals", async (t) => {
  const { id, unlock } = await locked();
  const { page, press, see } = await asOwner(t, id);
  await press("Cancel this transaction");
  await see("Cancel it?");
  await page.getByText(LAPSES).waitFor({ state: "detached" });
  await unlock();
});

test("a call is topped up and then stopped by its contract's authority, and each is shown", async (t) => {
  const { load, id } = await locked();
  const [contract, call] = [load.info.address, await until(() => net.client.transaction(id))];
  const { open, see, page } = await visit(t, browser, net.api, PHONE);
  const raise = { type: "top_up", nonce: call.nonce, max_units: 1_000_000_001, tip: "1" } as const;
  for (const [by, action, shown] of [
    [signer, raise, "to at least 1,000,000,001 units"],
    [net.signer, { type: "stop", contract, computation: id }, "Asks to stop"],
    [net.signer, { type: "reserve", contracts: Array.of(contract) }, "Reserves for"],
    [net.signer, { type: "unreserve", contract }, "Ends the reservation of"],
    [net.signer, { type: "set_authority", contract, authority: owner.address }, "Hands on"],
    [signer, { type: "set_authority", contract, authority: null }, "nobody"],
  ] as const) {
    const info = await net.client.send(await net.client.sign(by, action));
    assert.equal(info.failure, null, action.type);
    await open("transaction", info.id);
    await see(shown);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
  }
  assert.equal((await net.client.wait(id)).failure?.code, "stopped");
  await open("transaction", id);
  await see("It had no effect but its fee");
});

test("a pending transfer that is cancelled well before the next block moves no money", async (t) => {
  const slow = await Devnet.start(4, "--block-time", "15s");
  t.after(() => slow.stop());
  const to = Key.generate().address;
  const transfer = slow.signer.sign({ type: "transfer", to, amount: "5" });
  const { page, open, see, press, useKey } = await visit(t, browser, slow.api);
  await open("key");
  await useKey(Key.fromFile(await readFile(slow.described.key, "utf8")));
  const { confirmed_height } = await slow.client.status();
  await until(async () => (await slow.client.status()).confirmed_height > confirmed_height);
  await open("transaction", await slow.client.submit(transfer));
  await press("Cancel this transaction");
  await press("Sign and cancel");
  await see(DECIDED);
  assert.equal((await slow.client.account(to)).balance, "0");
  assert.equal(await page.locator(".heading .badge").first().textContent(), "cancelled");
});

test("a cancel in a halt warns that it could come too late, and wins", async (t) => {
  const to = Key.generate().address;
  const transfer = signer.sign({ type: "transfer", to, amount: "5" });
  const id = transactionId(transfer);
  const { see, badges } = await net.pausing([2, 3], async () => {
    await until(async () => (await net.client.status()).stale);
    const sent = { method: "POST", body: JSON.stringify(transfer) };
    assert.equal((await fetch(`${net.api}/v1/transactions`, sent)).status, 200);
    const tab = await asOwner(t, id);
    await tab.see("A cancel can come too late");
    const taken = tab.page.waitForResponse(
      (reply) => reply.request().method() === "POST" && reply.ok(),
    );
    await tab.cancel();
    await taken;
    await tab.see("It has had no effect yet");
    await tab.shoot("cancel-pending");
    return tab;
  });
  await see(DECIDED);
  assert.equal((await net.client.account(to)).balance, "0");
  await see("Your cancel worked");
  await until(async () => (await badges())[0] === "cancelled");
});
