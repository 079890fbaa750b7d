// Passkeys without PRF sign for themselves, and members who had a derived key are moved to them.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { isSigned, Key, maxFee } from "../client/index.ts";
import { launch, type Visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { claim, claimUnderOldRules, phone, site } from "./phone.ts";
import { SmallCoop } from "./small-coop.ts";
import { softPasskey } from "./soft-passkey.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));
const coop = await SmallCoop.create(net, ["ada", "ben", "cy", "di"]);

/** Pays a coin, and gives the transaction as the node has it. */
async function pay({ page, open, press, see }: Visit) {
  await open("pay", Key.generate().address, "1", "tea");
  await press(/^Pay$/);
  await see("You have paid this.");
  const link = await page.getByRole("link", { name: "See the receipt" }).getAttribute("href");
  const signed = await net.client.signedTransaction(link?.slice(-64) ?? "");
  return signed?.transaction ?? assert.fail();
}

test("the client and a node agree on a passkey's signature and fee", async () => {
  const [key, unverified, load] = [softPasskey(), softPasskey(1), await net.deployLoad()];
  for (const { address } of [key, unverified])
    await net.send({ type: "transfer", to: address, amount: "9000" });
  const call = load.call("count", {}, 1000);
  const sent = await net.client.sign(await net.client.signer(key), call);
  const { fee, refund } = await net.client.send(sent);
  assert.equal(`${BigInt(fee) + BigInt(refund)}`, maxFee(call, "1", false, false, true));
  assert.ok(isSigned(sent));
  const forged = [
    { ...sent, nonce: 1 },
    await net.client.sign(await net.client.signer(unverified), call),
  ];
  for (const it of forged) {
    assert.ok(!isSigned(it));
    await assert.rejects(net.client.send(it), { code: "bad_signature" });
  }
});

test("a new member's passkey signs for itself", async (t) => {
  const device = await phone(t, browser, await site(t, net), false);
  const { link, account } = await coop.invite("ada");
  await claim(device, link);
  const sent = await pay(device);
  assert.ok(sent.assertion && isSigned(sent));
  assert.deepEqual((await net.client.accountKeys(account)).keys, [sent.key]);
});

test("a derived key pays once more and is dropped, and the member's other device follows", async (t) => {
  const url = await site(t, net);
  const [own, synced] = [await phone(t, browser, url, false), await phone(t, browser, url, false)];
  const { link, account } = await coop.invite("ben");
  await claimUnderOldRules(own, link);
  const stored = await own.page.evaluate(() => localStorage.getItem("marrowgate.member") ?? "");
  const { key: derived, assertion } = await pay(own);
  assert.equal(assertion, undefined);
  await until(async () =>
    (await net.client.accountKeys(account)).former_keys?.includes(derived ?? ""),
  );
  const sent = await pay(own);
  assert.ok(sent.assertion);
  assert.deepEqual((await net.client.accountKeys(account)).keys, [sent.key]);

  const { credentials } = await own.tools.send("WebAuthn.getCredentials", own.authenticator);
  for (const credential of credentials)
    await synced.tools.send("WebAuthn.addCredential", { ...synced.authenticator, credential });
  await synced.page.addInitScript((it) => localStorage.setItem("marrowgate.member", it), stored);
  await synced.open("member");
  await synced.press("Sign in again");
  await synced.page.getByText("can no longer use").waitFor({ state: "detached" });
  assert.equal((await pay(synced)).key, sent.key);
});

test("a move that is cut short shows no public key, and is finished later", async (t) => {
  const device = await phone(t, browser, await site(t, net), false);
  const { link, account } = await coop.invite("cy");
  const keys = async () => (await net.client.accountKeys(account)).keys;
  await claimUnderOldRules(device, link);
  let isCut = false;
  await device.page.route(/\/v1\/transactions\?/, (route) => {
    if (!route.request().postData()?.includes('"drop"')) return route.continue();
    isCut = true;
    return route.abort();
  });
  await pay(device);
  await until(async () => isCut);
  await device.page.reload();
  await device.page.unrouteAll();
  assert.equal((await keys()).length, 2);
  assert.equal((await pay(device)).assertion, undefined);
  await until(async () => (await keys()).length === 1);
  assert.ok((await pay(device)).assertion);
});

test("a passkey whose signatures no node takes uses up no link, and replaces no key", async (t) => {
  const url = await site(t, net);
  const [fresh, old] = [await phone(t, browser, url, false), await phone(t, browser, url, false)];
  for (const { tools, authenticator } of [fresh, old])
    await tools.send("WebAuthn.setResponseOverrideBits", { ...authenticator, isBadUV: true });
  const { link, account } = await coop.invite("di");
  await fresh.follow(link);
  await fresh.press("Set up my account");
  await fresh.see("did not check that it is you");
  assert.deepEqual((await net.client.accountKeys(account)).keys, []);

  await claimUnderOldRules(old, link);
  const payments = [await pay(old), await pay(old), await pay(old)];
  const { keys } = await net.client.accountKeys(account);
  assert.deepEqual(
    payments.map((it) => [it.key]),
    [keys, keys, keys],
  );
});
