// The console while a payout runs, in Chromium on a real node.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { launch, visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { file, SmallCoop, signedBy } from "./small-coop.ts";
import { omits, says } from "./words.ts";

// In blocks this small, a payout to these members takes two minutes on any machine.
const SMALL_BLOCKS = ["--set", "block_units=250", "--set", "max_live=10"];
const [net, browser] = await Promise.all([Devnet.start(1, ...SMALL_BLOCKS), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const ids = Array.from({ length: 20_000 }, (_, index) => `m${index}`);
const [coop, bob] = await Promise.all([SmallCoop.create(net, ids), net.user("100")]);
const [member, asBob] = await Promise.all([coop.claimWithKey("m1"), signedBy(net, bob)]);
await coop.run("bank offer", "--currency", "EUR", "--minimum", "5");
await net.run("transfer", net.signer.address, "0", ...asBob);
const clerk = await net.clerkOf(coop.fund);
await coop.run("officers", net.signer.address, bob.address, "--threshold", "2");

const callOf = (sender: string, status: string) =>
  until(async () => (await net.client.openCalls(sender)).calls.find((it) => it.status === status));

const withdrawal = async (amount: string) =>
  (await coop.run("withdraw", bob.address, amount, "--id", amount, "--key", clerk)).proposal ?? "";
const [small, large] = [await withdrawal("50"), await withdrawal("500")];
const twin = await coop.run("withdraw", bob.address, "1", "--id", "Q1", "--key", clerk);
const sheet = await file(net, ["member,amount", "m2,1", "m3,2"]);
const list = async (id: string) =>
  (await coop.run("pay", sheet, "--rows", "2", "--total", "3", "--id", id)).proposal ?? "";
const [refund, refunds] = [await list("refund"), await list("refunds")];
const { proposal = "" } = await coop.run("dividend", "900", "--id", "q1");
await coop.run("approve", proposal, "--wait", "none", ...asBob);
const payout = await callOf(bob.address, "running");
await coop.run("cash-out", "10", "--id", "mine", "--wait", "none", ...member.signing);
const cashOut = await callOf(member.account, "waiting");

test("a payout that runs is not shown as lacking an approval", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, proposal);
  await tab.see("Proposals");
  assert.equal((await net.client.transaction(payout.id))?.status, "running");
  await tab.see("An approval is running, and may be carrying this out");
  await omits(tab, /\b1 of 2\b/);
});

test("a member with a key file can cancel their waiting call", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("transaction", cashOut.id);
  await tab.useKey(member.key);
  await tab.see(/Only its sender can cancel it|Cancel this transaction/);
  await says(tab, /Cancel this transaction/);
});

test("the sponsor's fee is not shown as a member's reserved money", async (t) => {
  assert.equal((await net.client.account(member.account)).balance, "90000000");
  const tab = await visit(t, browser, net.api);
  await tab.open("account", member.account);
  await tab.see("Reserved");
  await omits(tab, /\b10\.00\d*[1-9]/);
});

/** The page of a withdrawal that lacks only Ann's approval, since Bob's waits behind the payout. */
async function lastAnswer(t: TestContext, proposal: string) {
  const { length } = (await net.client.openCalls(bob.address)).calls;
  await coop.run("approve", proposal, "--wait", "none", ...asBob);
  await until(async () => (await net.client.openCalls(bob.address)).calls.length > length);
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, proposal);
  await tab.useKey(await net.key());
  await tab.see("Sign and approve");
  return tab;
}

test("an approval that waits counts towards the last", async (t) => {
  await says(await lastAnswer(t, small), /yours may be the last approval/);
});

test("a payment for which the payout leaves no money is not promised", async (t) => {
  const tab = await lastAnswer(t, large);
  await says(tab, /too little beside the payments that are under way/);
  await omits(tab, /carry this out/);
});

test("an id that looks like that of the running payout is refused, at any approval", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, twin.proposal ?? "");
  await tab.useKey(await net.key());
  await says(tab, /its id looks like “q1”, which is approved already/);
  assert.ok(await tab.page.getByRole("button", { name: "Sign and approve" }).isDisabled());
});

test("a list is said to repeat a like one whose last approval waits", async (t) => {
  await coop.run("approve", refund, "--wait", "none", ...asBob);
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, refunds);
  await says(tab, /the list “refund” has the same count and totals, and is being paid/);
});
