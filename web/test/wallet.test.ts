// What a member's pages say, in Chromium with a virtual authenticator.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { launch } from "./browser.ts";
import { Devnet } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { file, SmallCoop } from "./small-coop.ts";
import { card, omits, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const unused = Array.from({ length: 20 }, (_, index) => `no-${1000 + index}`);
const coop = await SmallCoop.create(net, unused);

const newPhone = async (t: TestContext) => phone(t, browser, await site(t, net), true);

/** The phone of a member whom no other test has. */
async function member(t: TestContext, ...options: string[]) {
  const id = unused.pop() ?? assert.fail();
  const [{ link, account }, device] = await Promise.all([coop.invite(id, ...options), newPhone(t)]);
  await claim(device, link);
  return { ...device, id, account, keys: () => net.client.accountKeys(account) };
}

async function cashingOut(t: TestContext) {
  await coop.run("bank offer", "--currency", "EUR", "--minimum", "5");
  const own = await member(t);
  await own.open("cash-out");
  await own.page.getByLabel("Amount").fill("8");
  await own.press("Continue");
  await own.press("Cash out");
  await own.see("Waits for the next bank run");
  return own;
}

test("a member who has left can set up a new phone", async (t) => {
  const id = unused.pop() ?? assert.fail();
  const [{ account }, device] = await Promise.all([coop.claimWithKey(id), newPhone(t)]);
  await coop.run(
    "import",
    await file(net, ["member,shares", `${id},remove`]),
    "--changes",
    "--yes",
  );
  await device.open("join", coop.fund);
  await device.page.getByLabel("Id or address").fill(account);
  await device.press("Look up");
  await device.see(/There is no member|Make a passkey/);
  await says(device, /Make a passkey/);
});

test("a waiting cash-out can be found after the offer has ended", async (t) => {
  const own = await cashingOut(t);
  await coop.run("bank stop");
  await own.open("member");
  await own.page.reload();
  await own.see("To the cooperative");
  const links = own.page.locator('a[href^="#/cash-out"]');
  await links.click();
  await own.see("Waits for the next bank run");
});

test("a device says that its member was moved to a new account", async (t) => {
  const own = await member(t);
  await coop.run("move", own.id, "new");
  await own.page.reload();
  await own.see("100.00");
  await says(own, /moved|(new|another|earlier|old) account|no longer/i);
});

test("a member's first page says whose account it is", async (t) => {
  const own = await member(t);
  await own.see("In and out");
  await says(own, new RegExp(own.id));
});

test("new money is listed after “Show earlier”", async (t) => {
  const own = await member(t);
  const give = () => net.send({ type: "transfer", to: own.account, amount: "1000000" });
  await Promise.all(Array.from({ length: 25 }, give));
  await own.page.reload();
  await own.press("Show earlier");
  await net.run("transfer", own.account, "5", "--memo", "latest");
  await own.see("130.00");
  // The list and the balance refresh apart, so wait for one more turn of both.
  await give();
  await own.see("131.00");
  await says(own, /latest/, card("In and out"));
});

test("a cancelled cash-out is no longer called asked for", async (t) => {
  const own = await cashingOut(t);
  await own.press("Cancel it");
  await own.see("Cancelled, and back in your balance");
  await omits(own, /You have asked for this/);
});

test("a link whose reference has a % is taken for a payment's", async (t) => {
  const own = await member(t);
  await own.page.goto(new URL(`#/pay/${net.signer.address}/5/10%off`, own.page.url()).href);
  await own.page.getByRole("heading", { name: "Your money" }).waitFor({ state: "detached" });
  await omits(own, /There is no such page/);
  await own.see("10%off");
});
