// What the board's pages say of a proposal, in Chromium on a real node.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { Board, Key, Treasury } from "../client/index.ts";
import { launch, PHONE, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";
import { file, SmallCoop, signedBy } from "./small-coop.ts";
import { card, omits, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const [ann, bob, clerk] = await Promise.all([net.key(), net.user("100"), net.user("100")]);
const [asBob, asClerk] = await Promise.all([signedBy(net, bob), signedBy(net, clerk)]);
const coop = await SmallCoop.create(net, ["ada", "ben", "cy", "di"]);
const treasury = (await Treasury.open(net.client, coop.fund)) ?? assert.fail();
await net.run("transfer", clerk.address, "0", ...asBob);
await coop.run("appoint", clerk.address, "--clerk");
await coop.run("officers", ann.address, bob.address, "--threshold", "2");

async function propose(of: SmallCoop, command: string, ...rest: string[]): Promise<string[]> {
  const { proposal } = await of.run(command, ...rest, ...asClerk);
  return ["proposal", of.fund, proposal ?? assert.fail()];
}

async function asAnn(t: TestContext, route: string[], options?: typeof PHONE) {
  const tab = await visit(t, browser, net.api, options);
  await tab.open(...route);
  await tab.useKey(ann);
  return tab;
}

/** A treasury with a clerk, whose only officer is Ann. */
async function annsOwn(members: [string, string, number][]): Promise<SmallCoop> {
  const own = new SmallCoop(net, await net.createTreasury(members));
  await own.run("appoint", clerk.address, "--clerk");
  return own;
}

const sheetOf = (members: unknown[][]) =>
  file(net, ["member,address,shares", ...members.map(String)]);

test("an approval that has lapsed is not called final", async (t) => {
  const move = () => propose(coop, "move-shares", "ada", "ben", "1", "--id", "gift");
  const tab = await asAnn(t, await move());
  await tab.press("Sign and approve");
  await tab.see("Your approval is final");
  for (const officer of [[], asBob])
    await coop.run("move-shares", "cy", "ada", "1", "--id", "sale", ...officer);
  await move();
  await tab.page.reload();
  await tab.useKey(ann);
  await tab.see("0 of 2");
  await tab.see("Sign and approve");
  await omits(tab, /Your approval is final/);
});

test("a dividend that the treasury cannot pay is not promised", async (t) => {
  const route = await propose(coop, "dividend", "900", "--id", "large");
  await coop.run("approve", ...route.slice(-1));
  for (const officer of [[], asBob])
    await coop.run("withdraw", clerk.address, "500", "--id", "rent", ...officer);
  const tab = await visit(t, browser, net.api);
  await tab.open(...route);
  await tab.useKey(bob);
  await tab.see("Sign and approve");
  await tab.see("the treasury holds too little");
  await omits(tab, /would carry this out/);
});

test("a ballot's proposal says that it was carried out", async (t) => {
  const { proposal = "" } = await coop.run("ballot open", "--id", "barn", "Build it?", ...asBob);
  const tab = await asAnn(t, ["proposal", coop.fund, proposal]);
  await tab.press("Sign and approve");
  await until(async () => (await treasury.ballots()).some((it) => it.id === "barn"));
  await tab.see(/carried out/);
  await says(tab, /This has been carried out/);
});

test("an abandoned import is called neither carried out nor revoked", async (t) => {
  const all = crowd(10_200);
  const own = await annsOwn(all.slice(0, 3));
  const found = (await Treasury.open(net.client, own.fund)) ?? assert.fail();
  const route = await propose(own, "import", await sheetOf(all), "--yes");
  // The approval begins the import, and nobody loads its rows.
  const board = new Board(net.client, found);
  const [pending] = await board.proposals();
  await net.send(await board.approval(pending ?? assert.fail(), ann.address));
  assert.ok(await board.unfinishedImport());
  const other = await sheetOf([...all.slice(0, 3), ["new", bob.address, 1]]);
  const tab = await visit(t, browser, net.api);
  await tab.open(...(await propose(own, "import", other, "--yes")));
  await tab.see("This replaces an import");
  await own.run("import", other, "--yes");
  assert.equal(Number((await found.summary()).members), 4);
  await tab.open(...route);
  await tab.see("replaced it by another before it was wholly loaded");
  await omits(tab, /carried out|revoked/);
  for (const command of ["approve", "revoke"])
    await assert.rejects(own.run(command, route[2] ?? ""), /replaced it by another/);
});

test("a recovery that is half done is not called carried out", async (t) => {
  const ballots = treasury.ballotBox.info.address;
  // The client refuses to make this mistake.
  for (const to of [treasury.register.info.address, ballots]) {
    const body = JSON.stringify(net.signer.sign({ type: "transfer", to, amount: "9000000" }));
    assert.ok((await fetch(`${net.api}/v1/transactions`, { method: "POST", body })).ok);
    await until(async () => (await net.client.account(to)).balance !== "0");
  }
  const { proposal = "" } = await coop.run("recover", ...asBob);
  const tab = await asAnn(t, ["proposal", coop.fund, proposal]);
  await tab.press("Sign and approve");
  await tab.see("Your approval is final");
  await tab.page.reload();
  await tab.see("Proposals");
  assert.equal((await net.client.account(ballots)).balance, "9000000");
  await tab.see("has yet to finish it");
  await omits(tab, /This has been carried out/);
});

test("members whose ids change are not shown as leaving", async (t) => {
  const addresses = Array.from({ length: 3 }, () => Key.generate().address);
  const from = (first: number) =>
    addresses.map((it, index): [string, string, number] => [`${first + index}`, it, 1 + index]);
  const own = await annsOwn(from(1001));
  const rows = from(1002).flatMap(([id, address]) => [address, id]);
  const tab = await asAnn(t, await propose(own, "rename", ...rows));
  await tab.see("1004");
  assert.equal((await tab.page.locator("main").innerText()).match(/Rename member/g)?.length, 3);
  await tab.see("has 3 members with 6 shares");
  await omits(tab, /(Joining|Leaving|New addresses): [1-9]/);
});

test("a phone shows what is withheld of a list's row", async (t) => {
  const list = await file(net, ["member,amount,withheld", "ada,20.00,3.17", "ben,10.00,1.00"]);
  const totals = ["--rows", "2", "--total", "30", "--total-withheld", "4.17"];
  const tab = await asAnn(t, await propose(coop, "pay", list, "--id", "fuel", ...totals), PHONE);
  await tab.see("16.83");
  await says(tab, /3\.17/);
});

test("a phone cuts no amount of a wide row, and breaks no id", async (t) => {
  const id = "NORTHERN0DISTRICT00017";
  const own = await annsOwn([[id, Key.generate().address, 1]]);
  const list = await file(net, [
    "member,amount,withheld,retained",
    `${id},612345.67,112345.01,100000.58`,
  ]);
  const totals = [
    "--rows",
    "1",
    "--total",
    "612345.67",
    "--total-withheld",
    "112345.01",
    "--total-retained",
    "100000.58",
  ];
  const tab = await asAnn(t, await propose(own, "pay", list, "--id", "milk", ...totals), PHONE);
  const rows = tab.page.locator(card("Rows"));
  const paid = (await rows.getByText(/400.000\.08/).boundingBox()) ?? assert.fail();
  const room = (await rows.boundingBox()) ?? assert.fail();
  assert.ok(paid.x + paid.width <= room.x + room.width);
  assert.equal(await rows.getByText(id).evaluate((it) => it.getClientRects().length), 1);
});

test("a proposed ballot says that votes go by shares", async (t) => {
  const { proposal = "" } = await coop.run("ballot open", "--id", "agm", "Buy it?", ...asBob);
  const tab = await asAnn(t, ["proposal", coop.fund, proposal]);
  await tab.see("Buy it?");
  await says(tab, /shares?\b/, `${card("What is proposed")} > p:first-of-type`);
});

test("a rejection is not called a revocation", async (t) => {
  const tab = await asAnn(t, await propose(coop, "withdraw", clerk.address, "5", "--id", "tip"));
  await tab.press("Sign and reject");
  await tab.see(/Your \w+ is final/);
  await omits(tab, /Your revocation/);
});

test("the refusal of a file goes once a key is opened", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open(...(await propose(coop, "withdraw", clerk.address, "6", "--id", "stamps")));
  await tab.page.getByLabel("Open key file").setInputFiles(await file(net, ["member,shares"]));
  await tab.see("not a key file");
  await tab.useKey(clerk);
  await tab.see("This key is no officer's");
  await omits(tab, /not a key file/);
});

test("a grant shows its total, and a new key when it takes effect", async (t) => {
  const tab = await asAnn(t, await propose(coop, "grant", "1.25", "--id", "fees"));
  await tab.see("5.00 coins");
  await coop.run("replace-key", "di", Key.generate().address, ...asBob);
  const motion = (await new Board(net.client, treasury).proposals()).find(
    (it) => it.part === "accounts",
  );
  await tab.open("proposal", coop.fund, motion?.id ?? "");
  await tab.see("at once, since the account has no key");
});

test("a new key to which its member has objected is not promised", async (t) => {
  const own = await SmallCoop.create(net, ["eve"]);
  const { signing } = await own.claimWithKey("eve");
  await own.run("replace-key", "eve", Key.generate().address);
  await own.run("officers", ann.address, bob.address, "--threshold", "2");
  const { proposal = "" } = await own.run("replace-key", "eve", Key.generate().address, ...asBob);
  await net.run("account", "object", ...signing);
  const tab = await asAnn(t, ["proposal", own.fund, proposal]);
  await tab.see("Sign and approve");
  await says(tab, /the member has objected/);
  await omits(tab, /would carry this out/);
  await assert.rejects(own.run("approve", proposal, "--dry-run"), /the member has objected/);
});

test("an officer whose seat is a member's account approves with its key", async (t) => {
  const own = await SmallCoop.create(net, ["fay"]);
  const { key, account, signing } = await own.claimWithKey("fay");
  await net.run("transfer", ann.address, "0", ...signing);
  await own.run("officers", ann.address, account, "--threshold", "2");
  const { proposal = "" } = await own.run("withdraw", bob.address, "5", "--id", "tools");
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", own.fund, proposal);
  await tab.useKey(key);
  await tab.press("Sign and approve");
  await tab.see("This has been carried out.");
});

test("an invitation says that earlier links stop working", async (t) => {
  await coop.run("invite", "ada", "--url", "https://coop.example", ...asBob);
  const all = await new Board(net.client, treasury).proposals();
  const motion = all.find((it) => it.part === "accounts" && it.action.order.type === "invite");
  const tab = await asAnn(t, ["proposal", coop.fund, motion?.id ?? ""]);
  await tab.see("Every earlier link to these accounts stops working");
});

test("a new board's page says who joins and who leaves", async (t) => {
  const { proposal = "" } = await coop.run(
    "officers",
    bob.address,
    clerk.address,
    "--threshold",
    "2",
    ...asBob,
  );
  const tab = await asAnn(t, ["proposal", coop.fund, proposal]);
  await tab.see(`Joins the board: ${clerk.address}`);
  await tab.see(`Leaves the board: ${ann.address}`);
  await tab.miss(`the board: ${bob.address}`);
});

test("a dividend's page has the totals of its rows, and a list marks a leaver", async (t) => {
  const members = crowd(3).map(([id, address]): [string, string, number] => [id, address, 1]);
  const own = await annsOwn(members);
  const terms = ["--round-to", "1", "--withhold", "10", "--id", "thirds"];
  const tab = await asAnn(t, await propose(own, "dividend", "100", ...terms));
  await tab.see("Paid: 90.00 coins. Withheld: 9.00 coins. Remainder: 1.00 coins.");
  await own.run("import", await sheetOf(members.slice(1)), "--yes");
  const leaver = members[0]?.[1] ?? "";
  const list = await file(net, ["member,amount", `${leaver},5`, "m1,6"]);
  await tab.open(
    ...(await propose(own, "pay", list, "--rows", "2", "--total", "11", "--id", "last")),
  );
  const row = tab.page.getByRole("row").filter({ hasText: "has left" });
  assert.match(await row.innerText(), /m0.*5\.00/s);
  assert.equal(await row.getByRole("link").getAttribute("title"), leaver);
});

test("a result says how many took part, and that nothing was decided", async (t) => {
  const own = await SmallCoop.create(net, ["gil", "hal"]);
  await own.run("ballot open", "--id", "roof", "Mend it?");
  for (const step of ["close", "tally"]) await own.run(`ballot ${step}`, "--id", "roof");
  const tab = await visit(t, browser, net.api);
  await tab.open("ballot", own.fund, "roof");
  await tab.see("0 of 2 members took part");
  await tab.see("Nothing is decided");
});

test("a long list of new ids is counted, and shown a page at a time", async (t) => {
  const members = crowd(60);
  const own = await annsOwn(members);
  const rows = members.flatMap(([id, address]) => [address, `new-${id}`]);
  const tab = await asAnn(t, await propose(own, "rename", ...rows));
  await says(tab, /New ids: 60\./);
  await omits(tab, /changes no member's row/);
  const shown = (await tab.page.locator("main").innerText()).match(/Rename member/g)?.length ?? 0;
  assert.ok(shown > 0 && shown < 60, `${shown}`);
});

test("the closing of a ballot that has been withdrawn cannot be approved", async (t) => {
  const own = await annsOwn(crowd(2));
  await own.run("ballot open", "--id", "moot", "Sure?");
  const route = await propose(own, "ballot close", "--id", "moot");
  await own.run("ballot withdraw", "--id", "moot");
  await says(await asAnn(t, route), /an approval would do nothing/);
});
