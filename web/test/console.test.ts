// The console in Chromium, as a real devnet serves it over plain HTTP.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";

import { after, test } from "node:test";
import { Key, maxFee, Treasury } from "../client/index.ts";
import { keyFile, launch, PHONE, visit } from "./browser.ts";
import { crowd, Devnet, endless, until } from "./devnet.ts";

const MARKUP = '<img src=x onerror="alert(1)">';
const DIVIDEND_ID = "q.1_a-b";
const ODD_ID = "<b>q/1</b> #?%";
const QUESTION = `<script>alert(2)</script> \u202eevil ${"W".repeat(300)}`;

// With five producers, three confirm a block and it takes four to make it final.
const [net, browser] = await Promise.all([Devnet.start(5), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const member = Key.generate();
const fund = await net.createTreasury([[MARKUP, member.address, 700], ...crowd(97)]);
await net.run("treasury", "grant", fund, "1", "--id", "fees");
const dividend = await net.run("treasury", "dividend", fund, "1000", "--id", DIVIDEND_ID);
const ballot = (verb: string, id: string, ...rest: string[]) =>
  net.run("treasury", "ballot", verb, fund, "--id", id, ...rest);
await ballot("open", ODD_ID, QUESTION, "--choice", MARKUP, "--choice", "no");
const load = await net.deployLoad();
const failed = await net.send({ ...endless(load), method: MARKUP });
const running = await net.client.submit(net.signer.sign(endless(load)));
await until(async () => (await net.client.transaction(running))?.progress);
const waiting = await net.client.submit(net.signer.sign(load.call("count", {}, 1000)));

for (const [look, options] of [
  ["desk", {}],
  ["phone", { ...PHONE, colorScheme: "dark" }],
] as const) {
  test(`every page fits a ${look} and shows text from the chain as text`, async (t) => {
    const { page, open, see, shoot } = await visit(t, browser, net.api, options);
    const tour: [(string | number)[], ...(string | RegExp)[]][] = [
      [[], "churn", "1 waiting", "this node", /median of \d\d? blocks/],
      [["block", `${dividend.started_height}`], "State root", `${dividend.id}`.slice(0, 9)],
      [
        ["transaction", `${dividend.id}`],
        "succeeded",
        DIVIDEND_ID,
        '"amount": "1,000.00"',
        '"paid": "999.999951"',
      ],
      [["transaction", failed.id], "no effect but its fee", MARKUP],
      [["transaction", running], "prepaid units"],
      [["transaction", waiting], "Number 1 in line"],
      [["treasury", fund], DIVIDEND_ID, "<script>alert(2)</script>"],
      [["account", member.address], "verified in this browser", MARKUP, "adds up"],
      [["account", fund], "Dividends and ballots", "dry_run"],
      [["dividend", fund, DIVIDEND_ID], "1–25 of 98", "Shares"],
      [["ballot", fund, ODD_ID], MARKUP, "\\u{202e}evil"],
      [["dividend", fund, "fees"], "the name of a grant"],
      [["key"], "Open key file"],
      [["treasury", MARKUP], "an address is 61 letters"],
      [["transaction", "00".repeat(32)], "does not know it"],
      [["nowhere"], "no such page"],
    ];
    for (const [index, [route, ...texts]] of tour.entries()) {
      await open(...route);
      for (const text of texts) await see(text);
      assert.equal(await page.locator("main :is(img, script, b)").count(), 0, `${route}`);
      const width = await page.evaluate(() => document.documentElement.scrollWidth);
      assert.equal(width, page.viewportSize()?.width, `${route}`);
      await shoot(`${look}-${index}`);
    }
  });
}

test("a member votes from a phone with a key that is never sent or stored", async (t) => {
  await ballot("open", "hall", "Build a new hall?");
  const { page, open, see, sent, shoot } = await visit(t, browser, net.api, PHONE);
  await open("ballot", fund, "hall");
  assert.equal(await page.evaluate(() => crypto.subtle), undefined);
  await page
    .getByLabel("Open key file")
    .setInputFiles({ ...keyFile(member), buffer: Buffer.from("{}") });
  await see("not a key file");
  await page.getByLabel("Open key file").setInputFiles(keyFile(member));
  await see("You have not voted");
  for (const choice of ["yes", "no"]) {
    await page.getByLabel(choice, { exact: true }).check();
    await page.getByRole("button", { name: /^Sign and/ }).click();
    await see(`You voted ${choice}`);
    await see(`Your vote for ${choice} is final`);
  }
  await shoot("voted");
  const treasury = await Treasury.open(net.client, fund);
  assert.equal((await treasury?.standing("hall", { Id: MARKUP }))?.choice, 1);
  const stored = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage]));
  const { seed } = JSON.parse(member.toFile());
  assert.ok(![stored, ...sent].some((text) => text.includes(seed)));
  await ballot("close", "hall");
  await ballot("tally", "hall");
  await see("700 shares, of 1 member");
  await shoot("tallied");
  assert.equal(await page.getByRole("radio").count(), 0);
});

test("only its sender's key cancels a waiting call, even with all its money reserved", async (t) => {
  const [owner, call] = [Key.generate(), load.call("count", {}, 1000)];
  const amount = maxFee(call, (await net.client.genesis()).params.unit_price);
  await net.send({ type: "transfer", to: owner.address, amount });
  const id = await net.client.submit((await net.client.signer(owner)).sign(call));
  const { page, open, see, shoot } = await visit(t, browser, net.api, PHONE);
  await open("transaction", id);
  await see("Number 2 in line");
  await page.getByLabel("Open key file").setInputFiles(keyFile(member));
  await see("the open key is another");
  assert.equal(await page.getByRole("button", { name: /cancel/i }).count(), 0);
  await page.getByLabel("Open key file").setInputFiles(keyFile(owner));
  await page.getByRole("button", { name: "Cancel this transaction" }).click();
  await shoot("cancel");
  await page.getByRole("button", { name: "Sign and cancel" }).click();
  await see("no effect but its fee");
  assert.equal((await net.client.wait(id)).failure?.code, "cancelled");
  assert.notEqual((await net.client.account(owner.address)).balance, "0");
});

test("a new key has no vote, and is remembered only on request", async (t) => {
  const { page, open, see, miss, remember, unlock } = await visit(t, browser, net.api);
  await open("key");
  const [saved] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "Make and save" }).click(),
  ]);
  const key = Key.fromFile(await readFile(await saved.path(), "utf8"));
  await page.getByLabel("Open key file").setInputFiles(keyFile(key));
  await remember();
  await page.reload();
  await open("ballot", fund, ODD_ID);
  await unlock();
  await see(/No voter has the address .* Only those who were members on the ballot's record date/);
  await open("key");
  await page.getByText("Forget this key").click();
  await page.reload();
  await see("Open key file");
  await miss("this device remembers");
});

test("a dividend turns its pages and works out a member's part", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  await open("dividend", fund, DIVIDEND_ID);
  const ids = new Set<string>();
  for (const range of ["1–25", "26–50", "51–75", "76–98"]) {
    await see(`${range} of 98`);
    await page.locator("tbody").waitFor();
    for (const id of await page.locator("tbody td:first-child").allTextContents()) ids.add(id);
    if (range !== "76–98") await page.getByRole("button", { name: "Next" }).click();
  }
  assert.equal(ids.size, 98);
  await page.getByLabel("Id or address").fill(MARKUP);
  await page.keyboard.press("Enter");
  // 1,000 × 700 ÷ (700 + 1 + 2 + … + 97)
  await page.locator(".sum", { hasText: /1,000\.00.*700.*5,453.*128\.369704.*adds up/ }).waitFor();
});

test("a lookup that matches nobody says so with a hint, and denies nobody's dividend", async (t) => {
  const { page, open, see, miss, shoot } = await visit(t, browser, net.api, PHONE);
  for (const route of [
    ["dividend", fund, DIVIDEND_ID],
    ["treasury", fund],
  ]) {
    await open(...route);
    await see(route[0] === "dividend" ? "A member's part" : "A member's statement");
    for (const [text, hint] of [
      ["M7", "No match for “M7”. Did you mean m7?"],
      [member.address.slice(0, 30), "it has 30 of its 61 characters"],
      [member.address.slice(0, 50), "it has 50 of its 61 characters"],
      [Key.generate().address, "No match for the address"],
      ["<b>x</b>", "No match for “<b>x</b>”. An id must be typed exactly"],
    ] as const) {
      await page.getByLabel("Id or address").fill(text);
      await page.keyboard.press("Enter");
      await see(hint);
      await miss(/Not a member|No dividend has paid/);
    }
  }
  await shoot("no-match");
});

test("the search box finds blocks, transactions and accounts, and names a typo", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  await open();
  const box = page.getByLabel("Block, transaction");
  const typo = fund.slice(0, -1) + (fund.endsWith("q") ? "p" : "q");
  for (const [text, shown] of [
    ["0", "this is the genesis"],
    [` ${waiting} `, "in line"],
    [fund.toUpperCase(), "Methods"],
    [typo, "Methods"],
  ] as const) {
    await box.fill(text);
    await box.press("Enter");
    await see(shown);
  }
  assert.match(
    await box.evaluate((field: HTMLInputElement) => field.validationMessage),
    /mistyped/,
  );
});

test("a key that was replaced is not told that its owner never was a member, or has left", async (t) => {
  const [lost, found] = [Key.generate(), Key.generate()];
  const small = await net.createTreasury([["ann", lost.address, 1], ...crowd(1)]);
  await net.run("treasury", "dividend", small, "10", "--id", "q1");
  await net.run("treasury", "ballot", "open", small, "--id", "hall", "Build a hall?");
  await net.run("treasury", "move", small, "ann", found.address);
  const { page, open, see, useKey } = await visit(t, browser, net.api);
  await open("ballot", small, "hall");
  await useKey(lost);
  await see("a key that has been replaced does not");
  await open("treasury", small);
  await see("no longer has this address");
  await see("adds up");
  await page.getByLabel("Id or address").fill(found.address);
  await page.keyboard.press("Enter");
  await see("Member ann at");
  await see("adds up");
});

test("a balance that the node forges is not shown", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  const honest = await net.client.balanceProof(member.address);
  await page.route("**/proof?*", (route) =>
    route.fulfill({ json: { ...honest, balance: "777000000" } }),
  );
  await open("account", member.address);
  await see("the proof is not valid");
  assert.equal(await page.getByText(/777\.00|verified in this/).count(), 0);
});

test("a block of 100,000 transactions puts one page of them in the document", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api, PHONE);
  const transactions = Array.from({ length: 100_000 }, (_, index) => `${index}`.padStart(64, "0"));
  const json = { ...(await net.client.block(1)), transactions };
  await page.route("**/v1/blocks/1?*", (route) => route.fulfill({ json }));
  await open("block", 1);
  await page.getByRole("button", { name: "Next" }).click();
  await see("61–120 of 100,000");
  assert.ok((await page.locator("*").count()) < 500);
});

test("the page says when finality lags and when the node is gone, and recovers", async (t) => {
  const { page, open, see, shoot } = await visit(t, browser, net.api);
  await open();
  await net.pausing([3, 4], async () => {
    await see(/Finality lags by \d+ blocks/);
    await see("silent");
    await shoot("lagging");
  });
  await page.getByText("Finality lags").waitFor({ state: "detached" });
  await page.context().setOffline(true);
  await see("The node does not answer");
  await page.context().setOffline(false);
  await page.getByText("The node does not answer").waitFor({ state: "detached" });
});

test("the console is served under a strict policy, and again only if it has changed", async () => {
  const { headers } = await fetch(net.api);
  assert.match(
    headers.get("content-security-policy") ?? "",
    /^default-src 'none'; script-src 'self' 'wasm-unsafe-eval';/,
  );
  const again = await fetch(net.api, { headers: { "if-none-match": headers.get("etag") ?? "" } });
  assert.equal(again.status, 304);
});
