// What a member sees of a cash-out that is refused, or that has to wait.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { Invitation, Treasury } from "../client/index.ts";
import { launch } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";

// In blocks this small, a payout to these members takes two minutes on any machine.
const SMALL_BLOCKS = ["--set", "block_units=250", "--set", "max_live=10"];
const [net, browser] = await Promise.all([Devnet.start(1, ...SMALL_BLOCKS), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const sheet = join(net.dir, "members.csv");
const ids = [
  "ada",
  "ben",
  "cy",
  "di",
  "ed",
  "flo",
  "gus",
  ...Array.from({ length: 19_993 }, (_, index) => `m${index}`),
];
await writeFile(sheet, ["member,shares", ...ids.map((id) => `${id},1`)].join("\n"));
const totals = ["--members", "20000", "--total-shares", "20000"];
const { treasury: fund = "" } = await net.run("treasury", "create", sheet, ...totals);
await net.run("transfer", fund, "2000");
const treasury = (await Treasury.open(net.client, fund)) ?? assert.fail();
await net.run("treasury", "sponsor", fund, "5");
await net.run("treasury", "bank", "offer", fund, "--currency", "EUR", "--minimum", "5");

/** A member's phone. They have 100 coins. */
async function member(t: TestContext, id: string) {
  const { links } = await net.run("treasury", "invite", fund, id, "--url", "https://coop.example");
  const [{ link }] = links as unknown as [{ link: string }];
  const [{ account }, device] = [
    new Invitation(link),
    await phone(t, browser, await site(t, net), true),
  ];
  await net.run("transfer", account, "100");
  await claim(device, link);
  await device.open("cash-out");
  const enter = async (amount: string) => {
    await device.page.getByLabel("Amount").fill(amount);
    await device.press("Continue");
  };
  const amounts = async () => (await treasury.cashOutsOf({ Id: id })).map((it) => it.amount);
  return { ...device, account, enter, amounts };
}

async function beginPayout(id: string) {
  await net.run("treasury", "dividend", fund, "1000", "--id", id, "--wait", "none");
  return until(async () =>
    (await net.client.openCalls(net.signer.address)).calls.find((it) => it.status === "running"),
  );
}

test("a cash-out that waits behind a payout is in both lists, once", async (t) => {
  const { page, account, enter, amounts, open, press, see, miss, shoot } = await member(t, "ada");
  const payout = await beginPayout("q1");
  await enter("12.50");
  await press("Cash out");
  await until(async () => (await net.client.account(account)).balance === "87500000");
  assert.equal((await net.client.openCalls(account)).calls[0]?.status, "waiting");
  for (const route of ["member", "cash-out"]) {
    await open(route);
    await page.reload();
    await see("Cash-out on its way");
    const lines = page.locator(".entry", { hasText: "Cash-out on its way" });
    assert.match(await lines.innerText(), /−12\.50/);
    await shoot(`waiting-${route}`);
  }
  await miss("You have asked for none");
  assert.deepEqual(await amounts(), []);
  await net.send({ type: "cancel", nonce: payout.nonce });
  await see("Waits for the next bank run");
  await miss("Cash-out on its way");
  assert.deepEqual(await amounts(), ["12500000"]);
});

test("an amount that cannot be cashed out is refused where it is typed", async (t) => {
  const { enter, amounts, press, see, miss, shoot } = await member(t, "ben");
  for (const [amount, words] of [
    ["4.99", "below the minimum of 5.00"],
    ["5.001", "only multiples of 0.01"],
    ["100.01", "You have only 100.00"],
    ["0", "below the minimum"],
    ["5.0000001", "has 6 decimals"],
  ] as const) {
    await enter(amount);
    await see(words);
    await miss("You will be paid in");
  }
  await shoot("refused-amount");
  await enter("5");
  await press("Cash out");
  await see("You have asked for this.");
  assert.deepEqual(await amounts(), ["5000000"]);
});

test("a passkey's prompt that is still open is not taken for a cash-out", async (t) => {
  const { page, enter, amounts, press, see, miss, answerPrompts } = await member(t, "cy");
  await enter("20");
  await answerPrompts(false);
  await page.evaluate(() => {
    navigator.credentials.get({ publicKey: { challenge: new Uint8Array(32) } }).catch(() => null);
  });
  await press("Cash out");
  await see("still asking for a passkey from before, so nothing was done");
  await miss("already pending");
  await page.reload();
  await answerPrompts(true);
  await press("Cash out");
  await see("You have asked for this.");
  assert.deepEqual(await amounts(), ["20000000"]);
});

test("a cancel that waits behind a payout shows on any device, and says if it came too late", async (t) => {
  const { page, account, enter, open, press, see, miss } = await member(t, "di");
  await enter("8");
  await press("Cash out");
  await see("Cancel it");
  const [asked] = await treasury.cashOutsOf({ Id: "di" });
  const run = { id: "may", first: 1, last: asked?.number, seal: "00".repeat(32) };
  const { action } = await treasury.fund.prepare(net.signer.address, "close_bank_run", run);
  const payout = await beginPayout("q2");
  const closing = await net.client.submit(net.signer.sign(action));
  await until(async () => (await net.client.transaction(closing))?.waiting);
  await press("Cancel it");
  await until(async () => (await net.client.openCalls(account)).calls.length);
  await open("cash-out");
  await page.evaluate(() => localStorage.removeItem("marrowgate.sent"));
  await page.reload();
  await see(/You have asked to cancel this|Cancel it/);
  await miss("Cancel it");
  await net.send({ type: "cancel", nonce: payout.nonce });
  await see("Handed to the bank");
  await see("Too late to cancel");
});

test("a cash-out that is refused after its wait stays in both lists, with the reason", async (t) => {
  const { page, account, enter, open, press, see } = await member(t, "ed");
  const payout = await beginPayout("q3");
  await enter("6");
  await press("Cash out");
  await until(async () => (await net.client.openCalls(account)).calls.length);
  await page.goto("about:blank");
  await net.run("treasury", "bank", "offer", fund, "--currency", "EUR", "--minimum", "10");
  await net.send({ type: "cancel", nonce: payout.nonce });
  for (const route of ["member", "cash-out"]) {
    await open(route);
    await page.reload();
    await see("Cash-out refused");
    const line = page.locator(".entry", { hasText: "Cash-out refused" });
    assert.match(await line.innerText(), /below the minimum.*6\.00/s);
  }
});

test("a cash-out in doubt is pointed out before the same amount is asked for again", async (t) => {
  const { page, enter, amounts, press, see, miss, holdSending } = await member(t, "flo");
  await enter("15");
  const { held } = await holdSending();
  await press("Cash out");
  const release = await held;
  await page.goBack();
  await enter("15");
  await see("You may have asked for");
  await miss("You will be paid in");
  release();
  await until(async () => (await amounts()).length);
  assert.deepEqual(await amounts(), ["15000000"]);
});

test("a member's own cancel is not called a refusal, and the sponsor's fee is not theirs", async (t) => {
  const { page, account, enter, open, press, see, miss } = await member(t, "gus");
  const payout = await beginPayout("q4");
  await enter("50");
  await press("Cash out");
  const waiting = await until(async () => (await net.client.openCalls(account)).calls[0]);
  await open("transaction", waiting.id);
  await press(/cancel/i);
  await press(/^Sign and cancel/);
  await see("which was attached");
  const returned = page.locator("dl > div", { has: page.getByText("Returned", { exact: true }) });
  assert.match(await returned.innerText(), /\b50\.00 /);
  await open("member");
  await see("Cash-out cancelled");
  await miss("Cash-out refused");
  await net.send({ type: "cancel", nonce: payout.nonce });
});
