// A member with only a phone, in Chromium with a virtual authenticator, behind a TLS proxy.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import type { Browser } from "playwright-core";
import { Invitation, Key } from "../client/index.ts";
import { launch, type Visit } from "./browser.ts";
import { Devnet, ROOT, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";

let net: Devnet;
let browser: Browser;
let treasury: string;

before(async () => {
  [net, browser] = await Promise.all([Devnet.start(1), launch()]);
  const sheet = join(net.dir, "members.csv");
  await writeFile(sheet, "member,shares\nada,1\nben,1\ncy,1\ndi,1\ned,1\nflo,1\n");
  const totals = ["--members", "6", "--total-shares", "6"];
  treasury = (await net.run("treasury", "create", sheet, ...totals)).treasury ?? "";
  await net.run("transfer", treasury, "1000");
  await board("dividend", "--id", "spring", "600");
  await board("sponsor", "5");
  await net.run("treasury", "ballot", "open", treasury, "--id", "agm", "Buy the bakery?");
});

after(() => Promise.all([browser.close(), net.stop()]));

const board = (command: string, ...rest: string[]) =>
  net.run("treasury", command, treasury, ...rest);

async function invite(member: string, ...options: string[]): Promise<string> {
  const { links } = await board("invite", member, "--url", "https://coop.example", ...options);
  return (links as unknown as [{ link: string }])[0].link;
}

const shownLink = async ({ page }: Visit) =>
  (await page.locator('.qr:has(path[d^="M"])').getAttribute("data-link")) ?? "";
const balance = async (address: string) => (await net.client.account(address)).balance;

for (const [member, hasPrf] of [
  ["ada", true],
  ["ben", false],
] as const) {
  test(`a member claims, votes and pays once, ${hasPrf ? "with" : "without"} PRF`, async (t) => {
    const [device, link] = [
      await phone(t, browser, await site(t, net), hasPrf),
      await invite(member),
    ];
    const [{ account }, shop] = [new Invitation(link), Key.generate().address];
    await device.follow(link);
    await device.see(`Member ${member}`);
    await device.shoot("claim");
    await claim(device, link);
    await device.see("From the cooperative");
    await device.see("Buy the bakery?");
    await device.shoot("home");
    assert.ok(!device.page.url().includes("claim"));
    assert.ok(
      !device.sent.some((it) => it.split(" ")[0]?.split("#")[0]?.includes(link.slice(-40))),
    );

    await device.page.getByRole("link", { name: "Vote", exact: true }).click();
    await device.page.getByLabel("yes").check();
    await device.see("The cooperative pays the fee while");
    await device.press("Sign and vote");
    await device.see(/Your vote for .* is final/);

    await device.open("pay", shop, "12.50", "order 7");
    await device.see("order 7");
    await device.shoot("pay");
    await device.press(/^Pay$/);
    await device.see("You have paid this.");
    await device.page.reload();
    await device.see("You have paid this.");
    await device.open("pay");
    await device.page.getByLabel("Address or payment link").fill(shop);
    await device.page.getByLabel("Amount").fill("87,50");
    await device.shoot("form");
    await device.press("Continue");
    await device.press(/^Pay$/);
    await device.see("You have paid this.");
    assert.deepEqual([await balance(account), await balance(shop)], ["0", "100000000"]);

    await device.open("devices");
    await device.see("comes from your passkey");
    await device.shoot("devices");
    await device.press("Sign out");
    await device.page.evaluate(() => localStorage.clear());
    await device.open("member");
    await device.press("Sign in with your passkey");
    await device.see("order 7");
    await device.shoot("spent");
  });
}

test("a link that is cut, used, voided or expired says which", async (t) => {
  const device = await phone(t, browser, await site(t, net), true);
  const [voided, expired] = [await invite("cy"), await invite("di", "--expires", "8s")];
  await board("void", "cy");
  const used = await invite("cy");
  const { oneTimeKey, account } = new Invitation(used);
  await device.follow(voided);
  await device.see("has voided the invitation");
  const signer = await net.client.signer(oneTimeKey, account);
  await net.client.send(signer.sign(new Invitation(used).claim(Key.generate().address)));
  for (const [link, words] of [
    [used.slice(0, -5), "not a whole invitation link"],
    [used, "has been claimed already"],
    [expired, "has expired"],
  ] as const) {
    await device.follow(link);
    await device.see(words);
  }
});

test("a member adds a device, stops the board, and gets a new key when all is lost", async (t) => {
  const [url, link] = [await site(t, net), await invite("ed", "--delay", "20s")];
  const [first, second, third] = [
    await phone(t, browser, url, true),
    await phone(t, browser, url, false),
    await phone(t, browser, url, true),
  ];
  const keys = async () => (await net.client.accountKeys(new Invitation(link).account)).keys;
  await claim(first, link);
  await first.open("devices");
  await until(async () => (await shownLink(first)).endsWith("/ed"));
  await second.follow(await shownLink(first));
  await second.press("Make a passkey");
  await second.see("If you have lost it");
  await second.shoot("join");
  await first.follow(await shownLink(second));
  await first.press("Yes, add my device");
  await second.see("Your money");

  await third.open("join", treasury);
  await third.page.getByLabel("Id or address").fill("ed");
  await third.press("Look up");
  await third.press("Make a passkey");
  const key = (await shownLink(third)).split("/").at(-1) ?? "";
  await board("replace-key", "ed", key);
  await second.page.reload();
  await second.see("giving your account to a new key");
  await second.shoot("warning");
  await second.press("Stop it");
  await second.open("devices");
  await second.press("Let it help again");
  await until(
    async () => !(await net.client.accountKeys(new Invitation(link).account)).has_objected,
  );
  assert.equal((await keys()).length, 2);

  await board("replace-key", "ed", key);
  await third.see("The board has approved this key");
  await third.see("100.00");
  await first.open("member");
  await first.see("can no longer use the account");
});

test("a phone first sees its balance, over 1 Mbit/s with 150 ms of delay, from few bytes", async (t) => {
  const device = await phone(t, browser, await site(t, net), true);
  await claim(device, await invite("flo"));
  await device.tools.send("Network.enable");
  const link = {
    offline: false,
    latency: 150,
    downloadThroughput: 125_000,
    uploadThroughput: 125_000,
  };
  await device.page.goto("about:blank");
  await device.tools.send("Network.clearBrowserCache");
  await device.tools.send("Network.emulateNetworkConditions", link);
  await device.open("member");
  await device.page.locator(".large").waitFor();
  const [ms, bytes] = await device.page.evaluate(() => {
    const all = ["navigation", "resource"].flatMap((it) =>
      performance.getEntriesByType(it),
    ) as PerformanceResourceTiming[];
    const end = all.find((it) => /accounts\/\w+\?/.test(it.name))?.responseEnd ?? Number.NaN;
    const earlier = all.filter((it) => !(it.startTime > end));
    return [end, earlier.reduce((sum, it) => sum + it.transferSize, 0)] as const;
  });
  t.diagnostic(`the balance came after ${Math.round(ms)} ms and ${bytes} bytes`);
  assert.ok(bytes < 110_000, `${bytes} bytes`);
});

test("the till books each payment once across restarts, from a person or a contract", async () => {
  const [shop, books] = [Key.generate().address, join(net.dir, "till.sqlite")];
  const till = async () => {
    const words = [
      join(ROOT, "examples/till/till.py"),
      shop,
      "--api",
      net.api,
      "--books",
      books,
      "--once",
    ];
    const { stdout } = await promisify(execFile)("python3", words);
    return stdout.split("\n").flatMap((line) => (line ? [Object.values(JSON.parse(line))] : []));
  };
  await net.run("transfer", shop, "2", "--memo", "order 1");
  assert.deepEqual(await till(), [[net.signer.address, "2000000", "order 1"]]);
  assert.deepEqual(await till(), []);
  await board("withdraw", shop, "3", "--id", "order-2");
  assert.deepEqual(await till(), [[treasury, "3000000", "order-2"]]);
});
