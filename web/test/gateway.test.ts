// A member with only a phone, who reaches nothing but a gateway.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, Key, Treasury } from "../client/index.ts";
import { routes } from "../console/routes.ts";
import { launch, type Visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { gatewaySite, startGateway } from "./gateway.ts";
import { claim, claimUnderOldRules, phone } from "./phone.ts";
import { freePort } from "./proxies.ts";
import { SmallCoop, signedBy } from "./small-coop.ts";

const NAME = "Rye & <Sons> Co-op";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([browser.close(), net.stop()]));
const coop = await SmallCoop.create(net, [
  "ada",
  "ben",
  "cy",
  "di",
  "ed",
  "flo",
  "gus",
  "hal",
  "ida",
  "jo",
  "kim",
  "max",
  "lou",
]);
await coop.run("dividend", "--id", "spring", "130");
await Promise.all([
  coop.run("bank offer", "--currency", "EUR"),
  coop.run("ballot open", "--id", "agm", "Buy the bakery?"),
]);

const trustees = [await net.user("1"), await net.user("1")];
await coop.run("trustees appoint", "--id", "m", ...trustees.map(({ address }) => address));
const files = await Promise.all(trustees.map((key) => signedBy(net, key)));
for (const key of [...files, ...files, ...files])
  await net.run("trustee", "join", coop.fund, "--id", "m", ...key);
await coop.run("ballot open", "--id", "hall", "Build a hall?", "--secret", "m", "--by-shares");

const site = (t: TestContext) => gatewaySite(t, coop, "--name", NAME);

async function assertNamed({ page }: Visit): Promise<void> {
  assert.equal(await page.locator(".brand").textContent(), NAME);
  await page.waitForFunction((name) => document.title.includes(name), NAME);
}

for (const [id, hasPrf] of [
  ["ada", true],
  ["ben", false],
] as const) {
  test(`a member claims, votes in secret, pays and cashes out, ${hasPrf ? "with" : "without"} PRF`, async (t) => {
    const [device, { link, account }] = await Promise.all([
      site(t).then((url) => phone(t, browser, url, hasPrf)),
      coop.invite(id),
    ]);
    const [shop, refused] = [Key.generate().address, [] as string[]];
    await device.follow(link);
    await device.see(`Member ${id}`);
    await assertNamed(device);
    await claim(device, link);
    await device.see("From the cooperative");
    device.page.on("response", (it) => it.status() === 403 && refused.push(it.url()));
    await device.shoot("gateway-home");
    await assertNamed(device);

    await device.page.getByRole("link", { name: "Vote", exact: true }).first().waitFor();
    await device.open("ballot", coop.fund, "hall");
    await device.page.getByLabel("yes", { exact: true }).check();
    await device.see("Its tracker is");
    await device.press("Sign and vote");
    await device.see(/Your vote with the tracker .* is final/);
    await assertNamed(device);

    await device.open("pay", shop, "12.50", "order 7");
    await device.press(/^Pay$/);
    await device.see("You have paid this.");
    await assertNamed(device);
    await device.page.getByRole("link", { name: "See the receipt" }).click();
    await device.see("Fee paid by");

    await device.open("cash-out");
    await device.page.getByLabel("Amount").fill("20");
    await device.press("Continue");
    await device.press(/^Cash out$/);
    await device.see("Waits for the next bank run");
    await assertNamed(device);
    await device.press("Cancel it");
    await device.see("Cancelled, and back in your balance");
    const balances = [account, shop].map(async (it) => (await net.client.account(it)).balance);
    assert.deepEqual(await Promise.all(balances), ["97500000", "12500000"]);

    await device.open("treasury", coop.fund);
    await device.see("adds up");
    await device.see("Buy the bakery?");
    await device.shoot("gateway-cooperative");
    for (const page of ["chain", "producers", "block", "board", "dividend", "account"]) {
      await device.open(page, page === "block" ? 1 : coop.fund, "spring");
      await device.see("There is no such page.");
      await assertNamed(device);
    }
    assert.deepEqual(refused, []);

    // After a quarter of an hour it shows nothing until the member has confirmed again.
    await device.page.clock.setSystemTime(Date.now() + 15 * 60_000);
    await device.page.waitForResponse(/\/v1\/status/);
    await device.open("member");
    await device.see("Sign in");
    await device.miss("order 7");
    await device.press("Sign in with your passkey");
    await device.see("order 7");
    await device.page.evaluate(() => localStorage.clear());
    await device.page.reload();
    await device.press("Sign in with your passkey");
    await device.see("order 7");
    await device.open("devices");
    await device.press("Sign out");
    await device.follow(link);
    await device.see("The invitation has been used.");
  });
}

test("every page names the cooperative, whether or not anyone has signed in", async (t) => {
  const [url, { link, account }] = await Promise.all([site(t), coop.invite("gus")]);
  const device = await phone(t, browser, url, true);
  const visitAll = async () => {
    for (const route of Object.values(routes)) {
      const make = route as unknown as (...parts: string[]) => string;
      await device.follow(typeof route === "string" ? route : make(coop.fund, account, "agm"));
      await assertNamed(device);
    }
  };
  await visitAll();
  await claim(device, link);
  await visitAll();
});

test("signing in moves a member from a derived key to their passkey", async (t) => {
  const [url, { link, account }] = await Promise.all([site(t), coop.invite("flo")]);
  const device = await phone(t, browser, url, false);
  const keys = () => net.client.accountKeys(account);
  await claimUnderOldRules(device, link);
  const derived = (await keys()).keys;
  await device.page.evaluate(() => localStorage.removeItem("marrowgate.passes"));
  await device.page.reload();
  await device.press("Sign in with your passkey");
  await until(async () => (await keys()).former_keys?.length);
  await device.open("pay", Key.generate().address, "1", "tea");
  await device.press(/^Pay$/);
  await device.see("You have paid this.");
  assert.deepEqual([(await keys()).former_keys, (await keys()).keys.length], [derived, 1]);
  assert.ok(device.sent.some((it) => it.includes("authenticator_data")));
});

test("a second device is added by the first, and replaces its own passkey", async (t) => {
  const [url, { link }] = await Promise.all([site(t), coop.invite("cy")]);
  const [old, fresh] = [await phone(t, browser, url, true), await phone(t, browser, url, true)];
  const shown = async ({ page }: Visit) =>
    (await page.locator('.qr:has(path[d^="M"])').getAttribute("data-link")) ?? "";
  await claim(old, link);
  await old.open("devices");
  await fresh.follow(await shown(old));
  await fresh.press("Make a passkey");
  await old.follow(await shown(fresh));
  await old.press("Yes, add my device");
  await fresh.see("From the cooperative");

  await fresh.open("devices");
  await fresh.press("Replace this passkey");
  await fresh.press("Shut the old passkey out");
  await fresh.see("Replace this passkey");
  await fresh.open("member");
  await fresh.see("From the cooperative");
  await fresh.open("devices");
  await fresh.press("Sign out");
  await fresh.see("Sign in");
  assert.equal(await fresh.page.evaluate(() => localStorage.getItem("marrowgate.passes")), null);
});

test("a device that loses its key soon after its claim says so", async (t) => {
  const [url, { link }] = await Promise.all([site(t), coop.invite("hal", "--delay", "1s")]);
  const device = await phone(t, browser, url, true);
  await claim(device, link);
  await coop.run("replace-key", "hal", Key.generate().address);
  await device.page.getByText("This device can no longer use the account.").waitFor();
});

for (const [id, signsOut, delay] of [
  ["ida", true, "1h"],
  ["jo", false, "1h"],
  ["max", false, "1s"],
] as const) {
  const who = `a member who has lost their passkey and is signed ${signsOut ? "out" : "in"}`;
  test(`${who} gets a new key that works after ${delay}`, async (t) => {
    const [url, { link, account }] = await Promise.all([
      site(t),
      coop.invite(id, "--delay", delay),
    ]);
    const device = await phone(t, browser, url, signsOut);
    const { page, tools, authenticator, press, see, miss } = device;
    const endPasses = async () => {
      await page.evaluate(() => localStorage.removeItem("marrowgate.passes"));
      await page.reload();
    };
    await claim(device, link);
    const [lost = ""] = (await net.client.accountKeys(account)).keys;
    if (signsOut) {
      await device.open("devices");
      await press("Sign out");
    }
    await tools.send("WebAuthn.clearCredentials", authenticator);
    await endPasses();
    await device.follow(link);
    await page.getByRole("link", { name: /I have lost my passkey/ }).click();
    await press("Make a passkey");
    await see("It has not been approved yet.");
    const key = (await page.locator("p.mono").textContent()) ?? "";
    assert.notEqual(key, lost);
    await endPasses();
    await see("Then press the button below.");

    await coop.run("replace-key", id, key);
    if (delay === "1s") {
      await until(async () => (await net.client.accountKeys(account)).keys.includes(key));
      await device.open("member");
      await press("Sign in with your passkey");
      return see("From the cooperative");
    }
    await press("See whether it has been approved");
    await see(/has approved this key, and it will work from \d{4}-/);
    await miss("Start again");
    await device.follow(link);
    await see("The invitation has been used.");
    await device.open("member");
    await endPasses();
    await press("Sign in with your passkey");
    await see("has approved this key");
  });
}

test("an invitation that is left open outlasts its pass", async (t) => {
  const [url, { link }] = await Promise.all([site(t), coop.invite("kim")]);
  const device = await phone(t, browser, url, true);
  await device.follow(link);
  await device.see("Member kim");
  const stored = () => device.page.evaluate(() => localStorage.getItem("marrowgate.passes"));
  const first = await stored();
  await device.page.clock.setSystemTime(Date.now() + 15 * 60_000);
  await until(async () => ![first, null].includes(await stored()));
});

test("a page that rests asks seldom, and catches up at a touch", async (t) => {
  const [url, { link }] = await Promise.all([site(t), coop.invite("lou")]);
  const device = await phone(t, browser, url, true);
  await claim(device, link);
  await device.see("Open ballot");
  await device.page.evaluate(() => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + 120_000;
  });
  await setTimeout(6_000);
  const views = () => device.sent.filter((it) => it.includes("/view?")).length;
  const [before, all] = [views(), device.sent.length];
  await setTimeout(8_000);
  assert.equal(views(), before);
  assert.ok(device.sent.length - all <= 3, `${device.sent.slice(all)}`);
  await device.page.getByRole("heading", { name: "Your money" }).click();
  await until(async () => views() > before);
});

test("a member with a key file names their account once, and votes", async (t) => {
  const [url, { key, account }] = await Promise.all([site(t), coop.claimWithKey("di")]);
  const device = await phone(t, browser, url, true);
  await device.open("key");
  await device.useKey(key);
  await device.page.getByLabel("Your account's address").fill(account);
  await device.press("Continue");
  await device.page.getByRole("link", { name: "Buy the bakery?" }).click();
  await device.page.getByLabel("no").check();
  await device.press("Sign and vote");
  await device.see(/Your vote for .* is final/);
});

test("the client signs a pass, and then reads and pays as that account alone", async (t) => {
  const [port, { key, account }] = await Promise.all([freePort(), coop.claimWithKey("ed")]);
  await startGateway(t, coop, port, `http://127.0.0.1:${port}`);
  const client = new Client(`http://127.0.0.1:${port}`);
  await assert.rejects(client.account(account), { code: "denied" });
  client.showPasses([await client.signPass(key, account)]);
  const signer = await client.signer(key, account);
  const pay = (amount: string) =>
    client.send(signer.sign({ type: "transfer", to: coop.fund, amount }));
  assert.equal((await pay("5")).final, true);
  await assert.rejects(pay("1000000000"), { name: "Refused", code: "cannot_pay" });
  await assert.rejects(client.account(coop.fund), { code: "denied" });
  const other = await Treasury.open(net.client, (await SmallCoop.create(net, ["ivy"])).fund);
  const stranded = {
    type: "transfer",
    to: other?.register.info.address ?? "",
    amount: "5",
  } as const;
  await assert.rejects(client.send(signer.sign(stranded)), /a treasury's register/);
  const treasury = (await Treasury.open(client, coop.fund)) ?? assert.fail();
  assert.equal((await treasury.member({ Address: account }))?.id, "ed");
  await assert.rejects(treasury.member({ Id: "ada" }), { code: "denied" });
});
