// The pages on keys, treasuries, dividends and ballots, in Chromium on a real node.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { promisify } from "node:util";
import { Key } from "../client/index.ts";
import { launch, PASSPHRASE, type Visit, visit } from "./browser.ts";
import { Devnet, PROGRAM } from "./devnet.ts";
import { file, SmallCoop } from "./small-coop.ts";
import { card, omits, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const address = () => Key.generate().address;
const [voter, renamed, leaver] = [await net.user("1"), address(), address()];
const fund = await net.createTreasury([
  ["1001", voter.address, 60],
  ["1002", renamed, 39],
  ["1003", leaver, 1],
]);
const coop = new SmallCoop(net, fund);
// Of 400 coins, 99 are withheld, and 4 are under the minimum.
const terms = ["--round-to", "0.01", "--minimum", "5", "--withhold", "25"];
await coop.run("dividend", "400", "--id", "spring", "--title", "A good harvest", ...terms);

async function opened(t: TestContext, ...route: string[]): Promise<Visit> {
  const tab = await visit(t, browser, net.api);
  await tab.open(...route);
  return tab;
}

async function lookUp({ page, press }: Visit, id: string): Promise<void> {
  await page.getByLabel("Id or address").fill(id);
  await press("Look up");
}

const load = async (rows: string[], ...options: string[]) =>
  coop.run("import", await file(net, ["member,address,shares", ...rows]), "--yes", ...options);

test("a key file with a passphrase is known for a key file", async (t) => {
  const path = join(net.dir, "locked.json");
  const env = { ...process.env, MARROWGATE_PASSPHRASE: PASSPHRASE };
  await promisify(execFile)(PROGRAM, ["key", "new", path, "--passphrase"], { env });
  const tab = await opened(t, "key");
  await tab.page.getByLabel("Open key file").setInputFiles(path);
  await omits(tab, /not a key file/);
  await tab.page.getByLabel("Passphrase").fill(PASSPHRASE);
  await tab.press("Open it");
  await tab.see("The key in this browser");
});

test("a member who claimed with a key file is not denied a vote", async (t) => {
  const own = await SmallCoop.create(net, ["ada"]);
  const { key, signing } = await own.claimWithKey("ada");
  await own.run("ballot open", "--id", "agm", "Buy it?");
  await own.run("ballot vote", "--id", "agm", "yes", ...signing);
  const tab = await opened(t, "ballot", own.fund, "agm");
  await tab.useKey(key);
  await omits(tab, /has no vote here\. Only those who were members/);
  await lookUp(tab, "ada");
  await tab.see("You voted yes");
  await tab.page.getByRole("radio", { name: "no", exact: true }).check();
  await tab.press("Sign and change vote");
  await tab.see("You voted no");
});

test("a candidate is found by the letters of a plain keyboard", async (t) => {
  const others = Array.from({ length: 20 }, (_, index) => `Candidate ${index}`);
  const candidates = await file(net, ["candidate", ...others, "Søren"]);
  await coop.run("ballot open", "--id", "chair", "Who?", "--candidates", candidates);
  const tab = await opened(t, "ballot", fund, "chair");
  await tab.useKey(voter);
  await tab.page.getByLabel("Find a candidate").fill("soren");
  await says(tab, /Søren/);
});

test("a withdrawn ballot is not listed as closed", async (t) => {
  await coop.run("ballot open", "--id", "slip", "Sell it?");
  await coop.run("ballot withdraw", "--id", "slip");
  const [tab, badge] = [await opened(t, "treasury", fund), 'tr:has-text("Sell it?") .badge'];
  await tab.page.locator(badge).waitFor();
  await says(tab, /withdrawn/, badge);
});

test("a dividend shows what was withheld apart from its remainder", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  await says(tab, /\b99\.00/);
});

test("a dividend shows its terms", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  await says(tab, /25 ?%/);
});

test("a dividend shows its title", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  await says(tab, /A good harvest/);
});

test("a statement by an earlier id says whose it is", async (t) => {
  await coop.run("rename", "1002", "ben-2002");
  await load([`1001,${voter.address},60`, `ben-2002,${renamed},39`, `1003,${leaver},1`]);
  const tab = await opened(t, "treasury", fund);
  await lookUp(tab, "1002");
  await tab.see("coins in the dividend");
  await says(tab, /ben-2002/, card("A member's statement"));
});

test("a list shows both rows of an id that two members have had", async (t) => {
  const newcomer = address();
  await load(["1003,,remove"], "--changes");
  await load([`1003,${newcomer},1`], "--changes");
  const list = await file(net, ["member,amount", `${leaver},77.00`, `${newcomer},11.00`]);
  await coop.run("pay", list, "--id", "both", "--rows", "2", "--total", "88");
  const tab = await opened(t, "dividend", fund, "both");
  await lookUp(tab, "1003");
  await tab.see("was paid at");
  await says(tab, /77\.00|another member/i, card("A member's part"));
});
