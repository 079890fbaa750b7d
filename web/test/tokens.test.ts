// Tokens in the client, and in a member's console at a node and at a gateway.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, test } from "node:test";
import { Client, Key, memberAddress, verifyBalance } from "../client/index.ts";
import { launch } from "./browser.ts";
import { Devnet } from "./devnet.ts";
import { gatewaySite, startGateway } from "./gateway.ts";
import { claim, phone, site } from "./phone.ts";
import { freePort } from "./proxies.ts";
import { SmallCoop } from "./small-coop.ts";

/** Burns what is attached, and mints 1,000 coins' worth for its caller. */
const ISSUER = String.raw`(module
  (import "marrowgate" "context" (func $context (param i32)))
  (import "marrowgate" "token_accept" (func $accept (param i32) (result i32)))
  (import "marrowgate" "token_burn" (func $burn (param i32)))
  (import "marrowgate" "token_mint" (func $mint (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 32) "\00\ca\9a\3b")
  (func (export "issue")
    (call $context (i32.const 256))
    (if (call $accept (i32.const 96)) (then (call $burn (i32.const 128))))
    (call $mint (i32.const 256) (i32.const 32))))`;

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));
const coop = await SmallCoop.create(net, ["ada", "ben", "cy"]);
const code = execFileSync("wat2wasm", ["-", "--output=-"], { input: ISSUER }).toString("hex");

const issue = (contract: string) =>
  ({
    type: "call",
    contract,
    method: "issue",
    input: "",
    value: "0",
    max_units: 1000,
    tip: "0",
  }) as const;

async function newToken(): Promise<string> {
  const token = (await net.send({ type: "deploy", code, reads: [] })).contract ?? assert.fail();
  assert.equal((await net.send(issue(token))).failure, null);
  return token;
}

const token = await newToken();
const give = (to: string, amount: string) =>
  net.send({ type: "transfer_token", to, token, amount });
const balance = async (of: string) => (await net.client.tokenBalance(token, of)).balance;

test("the client sends, attaches, lists and proves tokens, and refuses what would be lost", async () => {
  const [token, to, own] = [await newToken(), Key.generate().address, net.signer.address];
  const send = (to: string, amount: string) =>
    net.send({ type: "transfer_token", to, token, amount, memo: "rent" });
  await send(to, "7");
  await net.send({ ...issue(token), tokens: { token, amount: "3" } });
  assert.equal((await net.client.token(token)).supply, "1999999997");
  const { entries } = await net.client.history(to, { token });
  assert.deepEqual(
    entries.map(({ amount, memo }) => [amount, memo]),
    [["7", "rent"]],
  );

  const genesis = await net.client.genesis();
  const prove = async (of: string, token: string) =>
    (await net.client.verifiedBalance(of, genesis, undefined, token)).balance;
  const proven = [await prove(to, token), await prove(own, token), await prove(own, coop.fund)];
  assert.deepEqual(proven, ["7", "1999999990", "0"]);
  const proof = await net.client.balanceProof(to, token);
  for (const other of [undefined, coop.fund])
    assert.throws(() => verifyBalance(proof, to, genesis, undefined, other), { name: "BadProof" });

  await assert.rejects(send(to, "1999999991"), { name: "Refused", code: "cannot_pay" });
  for (const to of [coop.fund, token, memberAddress(coop.fund, 0)])
    await assert.rejects(send(to, "1"), { name: "BadValue", message: /stranded/ });
});

test("a token whose address is no contract's is refused, and not left in doubt", async () => {
  const to = Key.generate().address;
  const sending = net.send({ type: "transfer_token", to, token: to, amount: "1" });
  await assert.rejects(sending, { name: "Refused", code: "cannot_pay" });
});

for (const [id, place] of [
  ["ada", "node"],
  ["ben", "gateway"],
] as const) {
  test(`at a ${place} a member sees a token and pays in it once, apart from coins`, async (t) => {
    const url = await (place === "node" ? site(t, net) : gatewaySite(t, coop, "--token", token));
    const [device, { link, account }] = [
      await phone(t, browser, url, false),
      await coop.invite(id),
    ];
    const shop = Key.generate().address;
    await give(account, "30000000");
    await claim(device, link);
    if (place === "node") {
      await device.open("token", token);
      await device.see("Anybody can issue one");
      await device.open("token");
      await device.page.getByLabel("The token's address").fill(token);
      await device.press("Continue");
      await device.see("30.00");
      await device.open("member");
    }
    await device.page.getByRole("link", { name: /30\.00/ }).click();
    await device.see("+30.00");
    await device.page.getByRole("link", { name: "Pay", exact: true }).click();
    await device.page.getByLabel("Address or payment link").fill(shop);
    await device.page.getByLabel("Amount").fill("12");
    await device.page.getByLabel(/^Reference/).fill("tea");
    await device.press("Continue");
    await device.press(/^Pay$/);
    await device.see("You have paid this.");
    await device.page.reload();
    await device.page.getByRole("link", { name: "See the receipt" }).click();
    await device.see(/12\.00 of the token/);

    // Another link with those terms is a twin in the token, and none in coins.
    await device.open("pay-token", token, shop, "12", "tea");
    await device.see("You paid the same amount");
    await device.open("pay-token", token);
    await device.page.getByLabel("Address or payment link").fill(`${url}/#/pay/${shop}/12/tea`);
    await device.press("Continue");
    await device.see("12.00 coins");
    await device.press(/^Pay$/);
    await device.see("You have paid this.");
    const coins = (await net.client.account(shop)).balance;
    assert.deepEqual(
      [await balance(account), await balance(shop), coins],
      ["18000000", "12000000", "12000000"],
    );

    await device.open("pay-token", token, shop, "19", "cake");
    await device.see(/You have only 18\.00 of the token/);
    await device.open("token", token);
    await device.see("−12.00");
    await device.shoot(`token-at-${place}`);
  });
}

test("no tokens reach a contract through a gateway, even one that it does not show", async (t) => {
  const [port, { key, account }] = await Promise.all([freePort(), coop.claimWithKey("cy")]);
  await Promise.all([startGateway(t, coop, port, `http://127.0.0.1:${port}`), give(account, "5")]);
  const client = new Client(`http://127.0.0.1:${port}`);
  client.showPasses([await client.signPass(key, account)]);
  const signer = await client.signer(key, account);
  const send = (to: string) =>
    client.send(signer.sign({ type: "transfer_token", to, token, amount: "5" }));
  await assert.rejects(send(coop.fund), /stranded/);
  await assert.rejects(send((await net.deployLoad()).info.address), { name: "Refused" });
  assert.equal(await balance(account), "5");
});
