// A page shows what the chain would do now, and who is meant. In Chromium, on real nodes.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Board, Key, memberAddress, Treasury } from "../client/index.ts";
import { launch, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { file, SmallCoop, signedBy } from "./small-coop.ts";
import { card, omits, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

test("a take-back moves no more than its approvers saw", async (t) => {
  const [ann, bob] = [await net.key(), await net.user("100")];
  const coop = await SmallCoop.create(net, ["ada"]);
  const treasury = (await Treasury.open(net.client, coop.fund)) ?? assert.fail();
  const asBob = await signedBy(net, bob);
  await net.run("transfer", ann.address, "0", ...asBob);
  await coop.run("officers", ann.address, bob.address, "--threshold", "2");
  const { proposal = "" } = await coop.run("take-back", "--sponsor", ...asBob);
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, proposal);
  await tab.useKey(ann);
  await says(tab, /^5\.00 coins$/);
  await says(tab, /Move up to 5\.00 coins of the sponsor/);
  await net.run("transfer", memberAddress(treasury.register.info.address, 0), "400");
  await tab.press("Sign and approve");
  await until(async () => (await net.client.account(coop.fund)).balance === "1005000000");
});

test("an approval takes a second look if its figure has changed since it was shown", async (t) => {
  const [ann, bob] = [await net.key(), await net.user("100")];
  const coop = await SmallCoop.create(net, ["ada"]);
  const treasury = (await Treasury.open(net.client, coop.fund)) ?? assert.fail();
  await net.run("transfer", ann.address, "0", ...(await signedBy(net, bob)));
  await coop.run("officers", ann.address, bob.address, "--threshold", "2");
  const guardian = treasury.register.info.address;
  const order = { type: "empty_sponsor", to: coop.fund, most: "500000000" } as const;
  const motion = { guardian, until: Date.now() + 3_600_000, order };
  await net.client.send(await net.client.sign(net.signer, { type: "guard", motion, approval: 0 }));
  const [proposal] = await new Board(net.client, treasury).proposals();
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, proposal?.id ?? "");
  await tab.useKey(bob);
  await says(tab, /^5\.00 coins$/);
  await net.run("transfer", memberAddress(guardian, 0), "400");
  await tab.press("Sign and approve");
  await says(tab, /It said “In all: 5\.00 coins”, and now says “In all: 405\.00 coins”/);
  await omits(tab, /Your approval/);
  assert.equal((await net.client.account(coop.fund)).balance, "1000000000");
  await tab.press("Sign and approve");
  await until(async () => (await net.client.account(coop.fund)).balance === "1405000000");
});

test("a past dividend shows both members who have had an id, and its record date", async (t) => {
  const [ada, ben, cy] = [Key.generate().address, Key.generate().address, Key.generate().address];
  const fund = await net.createTreasury([
    ["1001", ada, 10],
    ["1002", ben, 20],
    ["1003", cy, 30],
  ]);
  const coop = new SmallCoop(net, fund);
  await coop.run("dividend", "600", "--id", "spring");
  const sheet = (...rows: string[]) => file(net, ["member,address,shares", ...rows]);
  const totals = ["--members", "2", "--total-shares", "30", "--leaving", "1", "--yes"];
  await coop.run("import", await sheet(`1001,${ada},10`, `1002,${ben},20`), ...totals);
  await coop.run("rename", "1002", "1003");
  const tab = await visit(t, browser, net.api);
  await tab.open("dividend", fund, "spring");
  await says(tab, /on its record date, /);
  await tab.page.getByLabel("Id or address").fill("1003");
  await tab.press("Look up");
  await tab.see("Another member had this id then");
  const part = await tab.page.locator(card("A member's part")).innerText();
  assert.match(part, /has this id now.*200\.00.*had this id then.*300\.00/s);
});

test("a device that was set up for one member cannot be added to another", async (t) => {
  const [coop, url] = [await SmallCoop.create(net, ["1007", "1008"]), await site(t, net)];
  const [own, added] = [await phone(t, browser, url, true), await phone(t, browser, url, true)];
  await claim(own, (await coop.invite("1007")).link);
  await coop.claimWithKey("1008");
  await added.open("join", coop.fund, "1008");
  await added.press("Make a passkey");
  await added.see("set up for member 1008");
  await own.follow((await added.page.locator(".qr").first().getAttribute("data-link")) ?? "");
  await says(own, /set up for another member, and this one is signed in as member 1007/);
  await own.miss("Yes, add my device");
});

test("the producers' page calls nobody healthy once its node does not answer", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("producers");
  await says(tab, /^healthy$/);
  await net.pausing([0], async () => {
    await says(tab, /^unknown$/, card("Health"));
    await omits(tab, /healthy|A restart is safe/);
  });
});

test("a producer is called silent only once it has had two turns", async (t) => {
  const [tab, terms] = [await visit(t, browser, net.api), await net.client.chain()];
  const newcomer = { name: "newcomer", key: Key.generate().address };
  const joinAt = async (first_height: number) => {
    const changes = [{ proposal: "", epoch: 1, change: { add_producer: newcomer }, first_height }];
    const json = { ...terms, changes, producers: [...terms.producers, { id: 1, ...newcomer }] };
    await tab.page.route(/\/v1\/chain(\?|$)/, (route) => route.fulfill({ json }));
  };
  // The blocks that the page has are all older.
  await joinAt(1_000_000);
  await tab.open("chain");
  await tab.see("newcomer");
  await omits(tab, /silent/);
  await joinAt(1);
  await tab.see("silent");
});

test("one who joined after a dividend was proposed is told of its record date", async (t) => {
  const members = crowd(2);
  const coop = new SmallCoop(net, await net.createTreasury(members.slice(0, 1)));
  const clerk = await net.clerkOf(coop.fund);
  const { proposal = "" } = await coop.run("dividend", "60", "--id", "fall", "--key", clerk);
  await coop.run(
    "import",
    await file(net, ["member,address,shares", ...members.map(String)]),
    "--yes",
  );
  await coop.run("approve", proposal);
  const tab = await visit(t, browser, net.api);
  await tab.open("dividend", coop.fund, "fall");
  await tab.page.getByLabel("Id or address").fill("m1");
  await tab.press("Look up");
  await tab.see("Not a member on this dividend's record date");
});

test("a member who has lost the passkey begins a recovery in the same browser", async (t) => {
  const [coop, url] = [await SmallCoop.create(net, ["1009"]), await site(t, net)];
  const own = await phone(t, browser, url, true);
  const { link, account } = await coop.invite("1009", "--delay", "1s");
  await claim(own, link);
  const [lost] = (await net.client.accountKeys(account)).keys;
  await own.open("devices");
  await own.page.getByText("I have lost this device's passkey").click();
  await own.press("Make a passkey");
  const key = await own.page.locator(`${card("If you have lost it")} .mono`).innerText();
  assert.notEqual(key, lost);
  await coop.run("replace-key", "1009", key);
  await own.page.waitForURL(/#\/member$/);
  assert.deepEqual((await net.client.accountKeys(account)).keys, [key]);
});
