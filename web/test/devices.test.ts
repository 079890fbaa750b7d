// A member's devices and objections, in Chromium with a virtual authenticator.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { Key, type KeyChange, Signer } from "../client/index.ts";
import { launch } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { SmallCoop } from "./small-coop.ts";
import { omits } from "./words.ts";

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

async function removingLostPhone(t: TestContext) {
  const [own, lost] = [await member(t), Key.generate().address];
  await own.open("add-key", lost);
  await own.press("Yes, add my device");
  await until(async () => (await own.keys()).keys.includes(lost));
  await own.open("devices");
  await own.press("Remove");
  await until(async () => (await own.keys()).waiting.length === 1);
  return { ...own, lost };
}

test("stopping the board's change leaves a lost phone's removal", async (t) => {
  const own = await removingLostPhone(t);
  await coop.run("replace-key", own.id, Key.generate().address);
  await own.page.reload();
  await own.see("the cooperative cannot replace your keys");
  await own.press("Stop it");
  await until(async () => (await own.keys()).has_objected);
  assert.deepEqual(
    (await own.keys()).waiting.map((it) => it.key),
    [own.lost],
  );
});

test("setting a device up again does not offer its dead key", async (t) => {
  const own = await member(t, "--delay", "1s");
  const dead = (await own.keys()).keys[0] ?? assert.fail();
  await own.open("devices");
  await own.press("Sign out");
  await coop.run("replace-key", own.id, Key.generate().address);
  await until(async () => !(await own.keys()).keys.includes(dead));
  await own.open("join", coop.fund, own.id);
  await own.press("Make a passkey");
  await own.see("Give the cooperative this key");
  assert.doesNotMatch(await own.page.locator("main").innerText(), new RegExp(dead));
});

test("a new phone is promised no recovery after an objection", async (t) => {
  const [own, other] = await Promise.all([member(t), newPhone(t)]);
  await coop.run("replace-key", own.id, Key.generate().address);
  await own.page.reload();
  await own.press("Stop it");
  await until(async () => (await own.keys()).has_objected);
  await other.open("join", coop.fund, own.id);
  await other.press("Make a passkey");
  await other.see("can only send your future payments");
  assert.doesNotMatch(await other.page.locator("main").innerText(), /after they have approved it/);
});

test("the device that began a removal can undo it", async (t) => {
  const own = await removingLostPhone(t);
  await own.press("Keep it");
  await until(async () => (await own.keys()).waiting.length === 0);
  const { keys, frozen_by } = await own.keys();
  assert.deepEqual([keys.length, frozen_by], [2, []]);
});

test("a passkey that a lost phone shares is replaced, even across a reload", async (t) => {
  const own = await removingLostPhone(t);
  const shared = (await own.keys()).keys[0] ?? assert.fail();
  await own.press("Replace this passkey");
  await own.see("The new passkey works");
  await own.page.reload();
  await own.press("Shut the old passkey out");
  await until(async () => !(await own.keys()).keys.includes(shared));
  assert.deepEqual(
    (await own.keys()).waiting.map((it) => it.key),
    [own.lost],
  );
  await own.see("Replace this passkey");
  await own.press("Remove");
  await until(async () => (await own.keys()).waiting.length === 2);
});

test("stopping another device freezes the account until both agree", async (t) => {
  const [own, other] = [await member(t), Key.generate()];
  const key = (await own.keys()).keys[0] ?? assert.fail();
  await own.open("add-key", other.address);
  await own.press("Yes, add my device");
  await own.see("can now use your account");
  const signer = new Signer((await net.client.status()).chain, other).forAccount(own.account);
  const send = async (change: KeyChange) =>
    net.client.send(await net.client.sign(signer, { type: "keys", change }));
  await send({ type: "drop", key });
  await own.page.reload();
  await own.see("freezes the account");
  await own.press("Stop it");
  await own.see("Your account is frozen");
  await own.open("pay", other.address, "1", "tea");
  await own.press(/^Pay$/);
  await own.see(/was frozen when you pressed|may have been paid/);
  await own.miss("may have been paid");
  await send({ type: "end_dispute" });
  assert.deepEqual((await own.keys()).frozen_by, [key]);
  await own.press("End the dispute");
  await until(async () => (await own.keys()).frozen_by?.length === 0);
  // The page learns of the thaw a moment after the chain has it.
  await own.page.getByText("Your account is frozen").first().waitFor({ state: "hidden" });
  await omits(own, /is frozen/);
});
