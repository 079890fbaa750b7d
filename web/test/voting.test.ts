// Keys and votes in the console, in Chromium on a real node.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Treasury } from "../client/index.ts";
import { launch, PHONE, type Visit, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";

// With so few units in a block, a tally of these members locks the ballots for minutes.
const SLOW_TALLY = ["block_units=250", "max_live=10"].flatMap((param) => ["--set", param]);
const [net, browser] = await Promise.all([Devnet.start(1, ...SLOW_TALLY), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const [ann, bob] = [await net.user("1"), await net.user("1")];
const fund = await net.createTreasury([
  ["ann", ann.address, 7],
  ["bob", bob.address, 3],
  ...crowd(40_000),
]);
const treasury = (await Treasury.open(net.client, fund)) ?? assert.fail();
const ballot = (verb: string, id: string, ...rest: string[]) =>
  net.run("treasury", "ballot", verb, fund, "--id", id, ...rest);
const counted = async (id: string) => (await treasury.standing(id, { Id: "ann" }))?.choice;

/** Opens a ballot that closes soon, and gives the function that waits for that. */
async function closing(id: string): Promise<() => Promise<unknown>> {
  const closes = new Date(Date.now() + 15_000);
  await ballot("open", id, "In time?", "--closes", closes.toISOString());
  return () =>
    until(
      async () =>
        ((await net.client.status()).final?.time ?? 0) > Number(await treasury.deadline(id)),
    );
}

async function asAnn(t: TestContext, id: string): Promise<Visit> {
  const tab = await visit(t, browser, net.api, PHONE);
  await tab.open("ballot", fund, id);
  await tab.useKey(ann);
  return tab;
}

async function vote({ page, press }: Visit, choice: string): Promise<void> {
  await page.getByLabel(choice, { exact: true }).check();
  await press(/^Sign and/);
}

async function twoTabs(t: TestContext): Promise<[Visit, Visit]> {
  const shared = await browser.newContext();
  const tabs = await Promise.all([visit(t, shared, net.api), visit(t, shared, net.api)]);
  t.after(() => shared.close());
  return tabs;
}

await ballot("open", "hall", "Build a hall?");

for (const remembered of [true, false]) {
  test(`forgetting a key ${remembered ? "that is remembered" : "from a file"} closes it in every tab`, async (t) => {
    const [first, second] = await twoTabs(t);
    await first.open("key");
    await first.useKey(ann);
    if (remembered) await first.remember();
    await second.open("ballot", fund, "hall");
    await (remembered ? second.unlock() : second.useKey(ann));
    await second.page.getByLabel("yes", { exact: true }).check();
    await second.see("Fee: at most");
    await first.press("Forget this key");
    await second.see("Open key file");
    await second.miss(/Sign and/);
  });
}

test("a tab that missed the forgetting of its key signs nothing", async (t) => {
  const [tab] = await twoTabs(t);
  await tab.open("key");
  await tab.useKey(ann);
  await tab.remember();
  await tab.open("ballot", fund, "hall");
  // A tab gets no event for its own changes.
  await tab.page.evaluate(() => localStorage.clear());
  await vote(tab, "yes");
  await tab.see("Open key file");
  assert.ok(!tab.sent.some((request) => request.includes("signature")));
});

test("no tab erases or replaces the key that another remembered", async (t) => {
  const [first, second] = await twoTabs(t);
  for (const tab of [first, second]) await tab.open("key");
  await first.useKey(ann);
  await second.useKey(bob);
  await second.remember();
  await first.see("The key that this device remembers");
  await first.miss("Remember it");
  await first.shoot("other-key");
  await first.press("Forget this key");
  await first.see("Open key file");
  await second.page.reload();
  await second.see(bob.address);
  await second.unlock();
  await second.see("This device remembers it");
});

test("a choice that is selected and not signed is named as such", async (t) => {
  const tab = await asAnn(t, "hall");
  await vote(tab, "yes");
  await tab.see("Your vote for yes is final");
  await tab.page.getByLabel("no", { exact: true }).check();
  await tab.see("You have selected no, and have not signed it");
  await tab.see("You voted yes");
  await tab.shoot("unsigned");
  assert.equal(await counted("hall"), 0);
});

test("the failure of a vote that missed the deadline stays in view", async (t) => {
  const closed = await closing("late");
  const tab = await asAnn(t, "late");
  const { held } = await tab.holdSending();
  await vote(tab, "yes");
  const release = await held;
  await closed();
  release();
  await tab.see("Voting has ended");
  await tab.see("Your vote for yes does not count: the ballot is closed");
  await setTimeout(2_000);
  await tab.see("does not count");
  await tab.shoot("late");
  assert.equal(await counted("late"), null);
});

test("a vote that arrives after a later one does not replace it, whatever the clocks say", async (t) => {
  await ballot("open", "twice", "Sure?");
  const [early, late] = [await asAnn(t, "twice"), await asAnn(t, "twice")];
  await early.page.clock.setFixedTime(Date.now() + 86_400_000);
  const { held } = await early.holdSending();
  await vote(early, "yes");
  const release = await held;
  await setTimeout(2_000);
  await vote(late, "no");
  await late.see("Your vote for no is final");
  release();
  await early.see("Your vote for yes does not count");
  await early.see("You voted no");
  assert.equal(await counted("twice"), 1);
});

/** Keeps back what the page asks about its member's last vote, until the function is called. */
async function stall({ page }: Visit): Promise<() => void> {
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await page.route(/\/view\?/, async (route) => {
    if (route.request().postData()?.includes("last_vote")) await released;
    await route.continue().catch(() => {});
  });
  return release;
}

async function pressStalled(tab: Visit, choice: string): Promise<() => void> {
  await tab.page.getByLabel(choice, { exact: true }).check();
  await tab.see("Fee: at most");
  const release = await stall(tab);
  await tab.press(/^Sign and/);
  return release;
}

test("a press that a stalled connection held up replaces no later vote", async (t) => {
  await ballot("open", "stalled", "Sure?");
  const [phone, laptop] = [await asAnn(t, "stalled"), await asAnn(t, "stalled")];
  const { held } = await phone.holdSending();
  const release = await pressStalled(phone, "yes");
  const send = await held;
  await vote(laptop, "no");
  await laptop.see("Your vote for no is final");
  await phone.see(/Your vote for yes (is on its way|may or may not have arrived)/);
  release();
  send();
  await phone.see("Your vote for yes does not count");
  assert.equal(await counted("stalled"), 1);
});

test("a slow link and a clock that is out keep nobody from voting, or from voting again", async (t) => {
  await ballot("open", "far", "Sure?");
  const tab = await asAnn(t, "far");
  await tab.page.clock.setSystemTime(Date.now() + 10_000);
  await tab.page.route(/\/v1\//, async (route) => {
    await setTimeout(1_100);
    await route.continue().catch(() => {});
  });
  for (const [index, choice] of ["yes", "no"].entries()) {
    await vote(tab, choice);
    await until(async () => (await counted("far")) === index);
  }
});

test("a press that a sleep of the device held up replaces no later vote", async (t) => {
  await ballot("open", "asleep", "Sure?");
  const laptop = await asAnn(t, "asleep");
  const phone = (await Treasury.open(net.client, fund)) ?? assert.fail();
  const view = phone.ballotBox.view.bind(phone.ballotBox);
  t.mock.method(phone.ballotBox, "view", async (method: string, args: object) => {
    const now = performance.now.bind(performance);
    const fellAsleep = now();
    await setTimeout(2_500);
    await vote(laptop, "no");
    await laptop.see("Your vote for no is final");
    const answer = await view(method, args);
    const sleptMs = now() - fellAsleep;
    t.mock.method(performance, "now", () => now() - sleptMs);
    return answer;
  });
  await assert.rejects(phone.prepareVote(ann.address, "asleep", 0), /voted elsewhere meanwhile/);
});

test("a press in a tab whose status is old from being hidden replaces an earlier vote", async (t) => {
  await ballot("open", "hidden", "Sure?");
  const [phone, laptop] = [await asAnn(t, "hidden"), await asAnn(t, "hidden")];
  await phone.see("You have not voted");
  // It stays hidden, so the press comes before any refresh however slow this machine is.
  await phone.page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
  await setTimeout(5_000);
  await vote(laptop, "no");
  await laptop.see("Your vote for no is final");
  await vote(phone, "yes");
  await laptop.see("You voted yes");
});

test("a press in a hidden tab is not replaced by an earlier vote that arrives after it", async (t) => {
  await ballot("open", "behind", "Sure?");
  const [phone, laptop] = [await asAnn(t, "behind"), await asAnn(t, "behind")];
  await phone.see("You have not voted");
  await phone.page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
  await setTimeout(5_000);
  const { held } = await laptop.holdSending();
  await vote(laptop, "no");
  const release = await held;
  await vote(phone, "yes");
  await laptop.see("You voted yes");
  release();
  await laptop.see(/Your vote for no (does not count|is final)/);
  assert.equal(await counted("behind"), 0);
});

test("a vote is cast though the member leaves the page before the node answers", async (t) => {
  await ballot("open", "left", "Sure?");
  const tab = await asAnn(t, "left");
  const release = await pressStalled(tab, "yes");
  await tab.open("key");
  await tab.see("Forget this key");
  await until(async () => (await counted("left")) === 0);
  release();
});

test("a vote that failed is no news once the same choice has been counted", async (t) => {
  await ballot("open", "same", "Sure?");
  const [early, late] = [await asAnn(t, "same"), await asAnn(t, "same")];
  const { held } = await early.holdSending();
  await vote(early, "yes");
  const release = await held;
  await setTimeout(2_000);
  await vote(late, "yes");
  await late.see("Your vote for yes is final");
  release();
  await early.see("You voted yes");
  await early.page.getByText("Your vote for yes").waitFor({ state: "detached" });
});

test("a vote that was lost on its way is in doubt only until a later one is final", async (t) => {
  await ballot("open", "lost", "Sure?");
  const tab = await asAnn(t, "lost");
  const { held } = await tab.holdSending();
  await vote(tab, "yes");
  await held;
  await tab.page.reload();
  await tab.page.route(/\/v1\/transactions\?/, (route) => route.continue());
  await tab.useKey(ann);
  await tab.see("may or may not count");
  await vote(tab, "no");
  await tab.see("Your vote for no is final");
  await tab.miss("may or may not count");
});

test("a deadline that fell in a halt is shown moved, and the ballot takes votes", async (t) => {
  const closes = new Date(Date.now() + 25_000);
  await ballot("open", "halt", "Still?", "--closes", closes.toISOString());
  const tab = await asAnn(t, "halt");
  await tab.see("You have not voted");
  await net.pausing([0], () => setTimeout(+closes + 1_000 - Date.now()));
  await tab.see("because the chain had halted");
  await vote(tab, "yes");
  await tab.see("Your vote for yes is final");
  await tab.shoot("moved");
});

test("a vote behind a tally is shown waiting, after a reload and after the deadline", async (t) => {
  await ballot("close", "hall");
  const closed = await closing("next");
  const tally = net.signer.sign(treasury.ballotBox.call("tally", { id: "hall" }, 100_000_000));
  const tallying = await net.client.submit(tally);
  await until(async () => (await net.client.transaction(tallying))?.progress);
  const tab = await asAnn(t, "next");
  await vote(tab, "no");
  await tab.see("Your vote for no is waiting");
  await tab.page.reload();
  await tab.useKey(ann);
  await closed();
  await tab.see("Voting has ended");
  await tab.see("Your vote for no is waiting");
  await tab.miss("You have not voted");
  await tab.shoot("vote-waiting");
  const elsewhere = await asAnn(t, "next");
  await elsewhere.see("may be among those that wait in line");
  const changed = await asAnn(t, "twice");
  await changed.see(/You voted no\. If you have voted again from another device/);
  await net.send({ type: "cancel", nonce: tally.nonce });
  await tab.see("Your vote for no is final");
  await elsewhere.see("You voted no");
});

test("of two votes that wait to replace a third, the later stands", async () => {
  await ballot("open", "fast", "Sure?");
  const [box, signer] = [treasury.ballotBox, await net.client.signer(bob)];
  const early = box.call("vote", { ballot: "fast", choice: 1 }, 250);
  await net.client.send(signer.sign(early));
  const tally = net.signer.sign(box.call("tally", { id: "hall" }, 100_000_000));
  const tallying = await net.client.submit(tally);
  await until(async () => (await net.client.transaction(tallying))?.progress);
  let last = "";
  for (const choice of [0, 1]) {
    const { action } = await treasury.prepareVote(bob.address, "fast", choice);
    last = await net.client.submit(signer.sign(action));
    await until(async () => (await net.client.transaction(last))?.waiting);
  }
  await net.send({ type: "cancel", nonce: tally.nonce });
  assert.equal((await net.client.wait(last)).status, "succeeded");
});

test("a vote replaces one that another program sent and that still waits", async () => {
  await ballot("open", "faster", "Sure?");
  const [box, signer] = [treasury.ballotBox, await net.client.signer(bob)];
  const tally = net.signer.sign(box.call("tally", { id: "hall" }, 100_000_000));
  const tallying = await net.client.submit(tally);
  await until(async () => (await net.client.transaction(tallying))?.progress);
  const early = box.call("vote", { ballot: "faster", choice: 1 }, 250);
  const first = await net.client.submit(signer.sign(early));
  await until(async () => (await net.client.transaction(first))?.waiting);
  const { action } = await treasury.prepareVote(bob.address, "faster", 0);
  const last = await net.client.submit(signer.sign(action));
  await net.send({ type: "cancel", nonce: tally.nonce });
  assert.equal((await net.client.wait(last)).status, "succeeded");
});

test("a running dividend is shown by its name", async (t) => {
  await net.run("treasury", "dividend", fund, "1000", "--id", "q1", "--wait", "none");
  const { open, see } = await visit(t, browser, net.api);
  await open("treasury", fund);
  await see("Dividend q1");
});
