// A board in the console, in Chromium on a real node.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { type Key, Treasury } from "../client/index.ts";
import { launch, PHONE, type Visit, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const [ann, bob, clerk] = [await net.user("10"), await net.user("10"), await net.user("10")];
const members = crowd(600);
const fund = await net.createTreasury(members);
const treasury = (await Treasury.open(net.client, fund)) ?? assert.fail();

async function file(name: string, text: string): Promise<string> {
  await writeFile(join(net.dir, name), text);
  return join(net.dir, name);
}

const as = async (key: Key, ...words: string[]) =>
  net.run(...words, "--key", await file(key.address, key.toFile()));
const propose = async (verb: string, ...words: string[]) =>
  (await as(clerk, "treasury", verb, fund, ...words)).proposal ?? assert.fail();

for (const officer of [ann, bob]) await as(officer, "transfer", clerk.address, "0");
await net.run("treasury", "appoint", fund, clerk.address, "--clerk");
await net.run("treasury", "officers", fund, ann.address, bob.address, "--threshold", "2");

async function open(
  t: TestContext,
  key: Key,
  proposal: string,
  options?: typeof PHONE,
): Promise<Visit> {
  const tab = await visit(t, browser, net.api, options);
  await tab.open("proposal", fund, proposal);
  await tab.useKey(key);
  return tab;
}

async function approve(tab: Visit): Promise<Visit> {
  await tab.press("Sign and approve");
  await tab.see("Your approval is final");
  return tab;
}

test("two officers read a clerk's list with its rows, and their approvals pay it", async (t) => {
  const rows = members.map(([id]) => `${id},2.50,0.50,<b>fuel</b>`);
  const list = await file("list.csv", ["member,amount,withheld,note", ...rows].join("\n"));
  const proposal = await propose(
    "pay",
    list,
    "--id",
    "refund",
    "--rows",
    "600",
    "--total",
    "1500",
    "--total-withheld",
    "300",
    "--title",
    "Refunds for 2027",
  );
  const tab = await visit(t, browser, net.api, PHONE);
  await tab.open("treasury", fund);
  await tab.page.getByRole("link", { name: "proposals" }).click();
  await tab.see("0 of 2");
  await tab.page
    .getByRole("link", {
      name: /Pay the list “refund”: 1,500.00 coins in 600 rows, of which 300.00 coins are withheld/,
    })
    .click();
  await tab.useKey(clerk);
  await tab.see("This key is no officer's");
  await tab.useKey(ann);
  for (const text of ["Refunds for 2027", "<b>fuel</b>", "1–25 of 600"]) await tab.see(text);
  await tab.press("Next");
  await tab.see("26–50 of 600");
  await tab.shoot("proposal-list");
  await (await approve(tab)).see("You have approved this");

  const second = await open(t, bob, proposal);
  await second.see("Yours would be the last approval");
  await (await approve(second)).see("This has been carried out.");
  assert.equal((await net.client.account(members[7]?.[1] ?? "")).balance, "2000000");
  await second.open("dividend", fund, "refund");
  await second.see("in the list");
});

test("an officer revokes an approval of a dividend, and rejects what nobody approves", async (t) => {
  const terms = ["--round-to", "0.01", "--withhold", "26.375"];
  const { proposal = "" } = await as(
    ann,
    "treasury",
    "dividend",
    fund,
    "900",
    "--id",
    "q1",
    ...terms,
  );
  const tab = await open(t, ann, proposal);
  await tab.see("Round each part down to 0.01 coins. Withhold 26.375% of each.");
  await tab.see("when 600 members had");
  await tab.press("Sign and revoke");
  await tab.see("No such proposal is pending");

  await tab.open("proposal", fund, await propose("withdraw", clerk.address, "5", "--id", "tip"));
  await tab.see(`Pay 5.00 coins to ${clerk.address}`);
  await tab.press("Sign and reject");
  await tab.see("Your rejection is final");
  assert.deepEqual((await as(ann, "treasury", "proposals", fund)).proposals, []);
});

test("the board approves a new key, and then a whole sheet", async (t) => {
  const rekey = await propose("rekey", "m0", clerk.address);
  const first = await open(t, ann, rekey);
  await first.see("as the same person with a new key");
  await approve(first);
  await approve(await open(t, bob, rekey));
  const lost = String(members[0]?.[1]);
  const undoing = await open(t, ann, await propose("correct", "m0", lost, "--not-lost"));
  await undoing.see("It brings BACK");
  await undoing.press("Sign and reject");
  await undoing.see("Your rejection is final");

  const sheet = [["m0", clerk.address, 1], ...members.slice(2), ["new", ann.address, 50]];
  const path = await file("sheet.csv", ["member,address,shares", ...sheet].join("\n"));
  const proposal = await propose("import", path);
  const tab = await open(t, ann, proposal);
  await tab.see("Joining: 1. Leaving: 1. New addresses: 0.");
  assert.match((await tab.page.locator("tbody tr").first().textContent()) ?? "", /^new/);
  await tab.shoot("proposal-import");
  await approve(tab);
  await approve(await open(t, bob, proposal));
  assert.equal((await treasury.member({ Id: "m0" }))?.address, clerk.address);
  assert.equal(await treasury.member({ Id: "m1" }), null);
});

test("changes that can no longer be made say why, and cannot be approved", async (t) => {
  const proposal = await propose(
    "import",
    await file("day.csv", "member,shares\nm5,70\n"),
    "--changes",
  );
  for (const officer of [ann, bob])
    await as(officer, "treasury", "move-shares", fund, "m5", "m6", "1", "--id", "t1");
  const tab = await open(t, ann, proposal, PHONE);
  await tab.see("member m5 has changed since this was planned");
  assert.ok(await tab.page.getByRole("button", { name: "Sign and approve" }).isDisabled());
});

test("an order about members' accounts is approved like any other", async (t) => {
  const { proposal = "" } = await as(ann, "treasury", "allowance", fund, "0.5");
  const tab = await open(t, bob, proposal);
  await tab.see("Sponsor up to 0.50 coins of each member's fees");
  await approve(tab);
  assert.equal((await net.client.guardian(treasury.register.info.address)).allowance, "500000");
});

test("a proposal about accounts names their members, a page at a time", async (t) => {
  const ids = Array.from({ length: 24 }, (_, index) => `joiner-${index}`);
  const sheet = ["member,shares,address", ...ids.map((id) => `${id},1,new`)].join("\n");
  const joining = await propose("import", await file("joiners.csv", sheet), "--changes");
  for (const officer of [ann, bob]) await as(officer, "treasury", "approve", fund, joining);
  const look = async (verb: string, ...words: string[]) =>
    open(t, bob, (await as(ann, "treasury", verb, fund, ...words)).proposal ?? "", PHONE);
  const named = ({ page }: Visit, count: number) =>
    until(async () => {
      const cells = await page.locator("td:first-child").allInnerTexts();
      return cells.length === count ? cells : null;
    });
  const replacing = await look("replace-key", "joiner-7", clerk.address);
  assert.deepEqual(await named(replacing, 1), ["joiner-7"]);
  await replacing.shoot("replace-key");
  const invited = ids.slice(0, 13);
  const inviting = await look("invite", ...invited, "--url", "https://coop.example");
  const first = await named(inviting, 10);
  await inviting.shoot("invite");
  await inviting.press("Next");
  assert.deepEqual([...first, ...(await named(inviting, 3))].sort(), invited.sort());
});
