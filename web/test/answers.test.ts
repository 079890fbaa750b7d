// What the console says of dividends, calls, blocks and keys is true. In Chromium, on real nodes.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { type Activity, Key, type Status } from "../client/index.ts";
import { launch, visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(1, "--set", "block_units=20000"), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const someone = () => Key.generate().address;

test("an id is looked up as it was in the dividend, though it has changed hands", async (t) => {
  const [a, b, c] = [someone(), someone(), someone()];
  const fund = await net.createTreasury([
    ["1", a, 1],
    ["2", b, 2],
    ["x", c, 7],
  ]);
  await net.run("treasury", "dividend", fund, "10", "--id", "q1");
  const [sheet, shifted] = [join(net.dir, "later.csv"), `2,${a},1\n3,${b},2\n`];
  await net.run("treasury", "rename", fund, a, "2", b, "3");
  for (const rows of [shifted, `${shifted}x,${someone()},9\n`]) {
    await writeFile(sheet, `member,address,shares\n${rows}`);
    await net.run("treasury", "import", fund, sheet, "--yes");
  }
  const { page, open, press } = await visit(t, browser, net.api);
  await open("dividend", fund, "q1");
  const part = page.getByRole("region", { name: "A member's part" });
  for (const [id, address] of Object.entries({ x: c, 2: b, 1: a })) {
    await part.getByLabel("Id or address").fill(id);
    await press("Look up");
    await part.getByText(`Member ${id} was paid at`).getByTitle(address).waitFor();
  }
});

test("an address is looked up as it was in the dividend, though it has changed hands", async (t) => {
  const [a, b] = [someone(), someone()];
  const fund = await net.createTreasury([
    ["ann", a, 1],
    ["bob", b, 9],
  ]);
  await net.run("treasury", "dividend", fund, "10", "--id", "q1");
  const sheet = join(net.dir, "later.csv");
  await writeFile(sheet, `member,address,shares\nbob,${b},9\n`);
  await net.run("treasury", "import", fund, sheet, "--yes");
  await net.run("treasury", "correct", fund, "bob", a);
  const { page, open, press } = await visit(t, browser, net.api);
  await open("dividend", fund, "q1");
  const part = page.getByRole("region", { name: "A member's part" });
  await part.getByLabel("Id or address").fill(a);
  await press("Look up");
  const paid = part.getByText(/was paid at/);
  await paid.first().waitFor();
  assert.match((await paid.first().textContent()) ?? "", /^Member ann /);
  await part.getByText("Another member has this address now").waitFor();
  await part.getByText("Member bob was paid at").getByTitle(b).waitFor();
});

test("a follower calls no producer healthy while the chain stands still", async (t) => {
  const four = await Devnet.start(4, "--followers", "1");
  t.after(() => four.stop());
  const { open, see, miss } = await visit(t, browser, four.node(4).api);
  await open("producers");
  await see("more producers may fail");
  await four.pausing([2, 3], async () => {
    await see(/^unknown$/);
    await miss(/^healthy$|more producers may fail/);
  });
});

test("where effort may end steps early, a wait is given as the least", async (t) => {
  const { id, unlock } = await net.waitingCall();
  t.after(unlock);
  const { open, see } = await visit(t, browser, net.api);
  await open("transaction", id);
  await see("Number 1 in line, for at least");
});

test("a time left is given only for a call that uses all it prepaid", async (t) => {
  const { id, running, unlock } = await net.waitingCall();
  t.after(unlock);
  const { page, open } = await visit(t, browser, net.api);
  for (const shown of [id, running]) {
    await open("transaction", shown);
    const time = page.getByText(shown === id ? /in line, for/ : /at least .* left/);
    assert.match((await time.textContent()) ?? "", /\bif .* all .* prepaid/);
  }
});

test("a rate of under one a second is not shown as 0", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  const json: Activity = await net.client.activity();
  json.blocks = json.blocks
    .slice(-2)
    .map((block, index) => ({ ...block, time: index * 5_000, transactions: 2 }));
  await page.route(/\/v1\/activity/, (route) => route.fulfill({ json }));
  await open();
  const rate = page.locator(".figure", { hasText: "Rate" }).locator("strong", { hasText: /\d/ });
  assert.equal(await rate.textContent(), "0.4");
  await see(/^highest 0\.4$/);
});

test("a waiting call shows the units and the tip of its top-up", async (t) => {
  const { id, nonce, unlock } = await net.waitingCall();
  t.after(unlock);
  const { open, see } = await visit(t, browser, net.api);
  await open("transaction", id);
  await see("1,000 units");
  await net.send({ type: "top_up", nonce, max_units: 4321, tip: "2" });
  await see("4,321 units, with a tip of 0.000002");
});

test("a key that was made on the page cannot be read once it is forgotten", async (t) => {
  const context = await browser.newContext();
  const { page, open, see, press } = await visit(t, context, net.api);
  t.after(() => context.close());
  await open("key");
  const saving = page.waitForEvent("download");
  await press("Make and save a key file");
  const download = await saving;
  await page.getByLabel("Open key file").setInputFiles(await download.path());
  await press("Forget this key");
  await see("Open key file");
  await assert.rejects((await context.newPage()).goto(download.url()));
});

test("a block is shown though the page's last status is from before it", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  const status: Status = await net.client.status();
  const height = status.confirmed_height + 1;
  await until(async () => (await net.client.status()).confirmed_height >= height);
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 60_000);
  await page.route(/\/v1\/status/, (route) => route.fulfill({ json: status }), { times: 1 });
  await open("block", height);
  // Time enough to draw, and too little for the next status to be asked for.
  for (let ms = 0; ms < 900 && !(await page.getByText("State root").count()); ms += 50) {
    await page.clock.runFor(50);
    await page.waitForTimeout(500);
  }
  await see("State root");
});

test("the block that ends a halt is plotted over the time that it covers", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  const json: Activity = await net.client.activity();
  json.blocks = json.blocks.slice(-2).map((block, index) => ({
    ...block,
    time: index * 50_000,
    transactions: index * 20_000,
  }));
  await page.route(/\/v1\/activity/, (route) => route.fulfill({ json }));
  await open();
  await see(/^highest 400$/);
});

test("the search takes a comma only between thousands, and says that it finds no block's hash", async (t) => {
  const { page, open, see } = await visit(t, browser, net.api);
  const field = page.getByLabel("Block, transaction, account or treasury");
  const search = async (text: string) => {
    await field.fill(text);
    await field.press("Enter");
    return new URL(page.url()).hash;
  };
  await open();
  assert.equal(await search("12,5"), "#/");
  assert.equal(await search("1,250"), "#/block/1250");
  await search((await net.client.block(1)).hash);
  await see("If this is a block's hash");
});

test("a cancel that cannot reach the node is not said to be on its way", async (t) => {
  const { id, unlock } = await net.waitingCall();
  t.after(unlock);
  const { page, open, see, miss, press, useKey } = await visit(t, browser, net.api);
  await open("transaction", id);
  await useKey(await net.key());
  await press("Cancel this transaction");
  await page.route(/\/v1\//, (route) => route.abort("connectionrefused"));
  await press("Sign and cancel");
  await see("may or may not have arrived");
  await miss("on its way");
});

test("a row that the bank pays shows no address, and its return is no further dividend", async (t) => {
  const fund = await net.createTreasury([
    ["1", someone(), 1],
    ["2", someone(), 1],
  ]);
  const details = join(net.dir, "details.csv");
  await writeFile(details, "member,name,iban\n1,Ada,NL91ABNA0417164300\n");
  process.env.XDG_STATE_HOME = join(net.dir, "state");
  const run = (words: string) => net.run("treasury", ...words.split(" "), "--records", net.dir);
  await run(
    `dividend ${fund} 10 --id d --bank ${details} --bank-rows 1 --new 1 --payer Co --iban DE89370400440532013000`,
  );
  await run(`bank return ${fund} --of d --all --rows 1 --total 5 --id r`);
  const { page, open, see, miss } = await visit(t, browser, net.api);
  await open("dividend", fund, "d");
  await page.getByRole("cell", { name: "by bank", exact: true }).waitFor();
  await miss("mg1qqqqqq");
  await open("treasury", fund);
  await see("(returns, paid again)");
});
