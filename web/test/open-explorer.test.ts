// The open bugs of the pages on keys, treasuries, dividends and ballots, in Chromium on a real node.

import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, type TestContext } from "node:test";
import { promisify } from "node:util";
import { Key } from "../client/index.ts";
import { launch, PASSPHRASE, type Visit, visit } from "./browser.ts";
import { Devnet, PROGRAM } from "./devnet.ts";
import { card, omits, openBug, says } from "./open-bug.ts";
import { file, SmallCoop } from "./small-coop.ts";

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

openBug("F1428 and F1442", "a key file with a passphrase is known for a key file", async (t) => {
  const path = join(net.dir, "locked.json");
  const env = { ...process.env, MARROWGATE_PASSPHRASE: PASSPHRASE };
  await promisify(execFile)(PROGRAM, ["key", "new", path, "--passphrase"], { env });
  const tab = await opened(t, "key");
  await tab.page.getByLabel("Open key file").setInputFiles(path);
  return omits(tab, /not a key file/);
});

openBug("F1429", "a member who claimed with a key file is not denied a vote", async (t) => {
  const own = await SmallCoop.create(net, ["ada"]);
  const { key, signing } = await own.claimWithKey("ada");
  await own.run("ballot open", "--id", "agm", "Buy it?");
  await own.run("ballot vote", "--id", "agm", "yes", ...signing);
  const tab = await opened(t, "ballot", own.fund, "agm");
  await tab.useKey(key);
  return omits(tab, /has no vote here\. Only those who were members/);
});

openBug("F1434", "a candidate is found by the letters of a plain keyboard", async (t) => {
  const others = Array.from({ length: 20 }, (_, index) => `Candidate ${index}`);
  const candidates = await file(net, ["candidate", ...others, "Søren"]);
  await coop.run("ballot open", "--id", "chair", "Who?", "--candidates", candidates);
  const tab = await opened(t, "ballot", fund, "chair");
  await tab.useKey(voter);
  await tab.page.getByLabel("Find a candidate").fill("soren");
  return says(tab, /Søren/);
});

openBug("F1435", "a withdrawn ballot is not listed as closed", async (t) => {
  await coop.run("ballot open", "--id", "slip", "Sell it?");
  await coop.run("ballot withdraw", "--id", "slip");
  const [tab, badge] = [await opened(t, "treasury", fund), 'tr:has-text("Sell it?") .badge'];
  await tab.page.locator(badge).waitFor();
  return says(tab, /withdrawn/, badge);
});

openBug("F1444", "a dividend shows what was withheld apart from its remainder", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  return says(tab, /\b99\.00/);
});

openBug("F1446", "a dividend shows its terms", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  return says(tab, /25 ?%/);
});

openBug("F1451", "a dividend shows its title", async (t) => {
  const tab = await opened(t, "dividend", fund, "spring");
  await tab.see("297.00");
  return says(tab, /A good harvest/);
});

openBug("F1450", "a statement by an earlier id says whose it is", async (t) => {
  await load([`1001,${voter.address},60`, `ben-2002,${renamed},39`, `1003,${leaver},1`]);
  const tab = await opened(t, "treasury", fund);
  await lookUp(tab, "1002");
  await tab.see("coins in the dividend");
  return says(tab, /ben-2002/, card("A member's statement"));
});

openBug("F1445", "a list shows both rows of an id that two members have had", async (t) => {
  const newcomer = address();
  await load(["1003,,remove"], "--changes");
  await load([`1003,${newcomer},1`], "--changes");
  const list = await file(net, ["member,amount", `${leaver},77.00`, `${newcomer},11.00`]);
  await coop.run("pay", list, "--id", "both", "--rows", "2", "--total", "88");
  const tab = await opened(t, "dividend", fund, "both");
  await lookUp(tab, "1003");
  await tab.see("was paid at");
  return says(tab, /77\.00|another member/i, card("A member's part"));
});
