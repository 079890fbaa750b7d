// The console and the client while blocks go on without becoming final. In Chromium, on real nodes.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { Client, OutcomeUnknown, Treasury } from "../client/index.ts";
import { launch, type Visit, visit } from "./browser.ts";
import { Devnet, PATIENCE_MS, until } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(5), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const ann = await net.user("1");
const fund = await net.createTreasury([["ann", ann.address, 7]]);
const treasury = (await Treasury.open(net.client.at("confirmed"), fund)) ?? assert.fail();
const counted = async (id: string) => (await treasury.standing(id, { Id: "ann" }))?.choice;
const openBallot = (id: string, ...rest: string[]) =>
  net.run("treasury", "ballot", "open", fund, "--id", id, "Sure?", ...rest);

function withoutFinality(work: () => Promise<void>): Promise<void> {
  return net.pausing([3, 4], async () => {
    await until(async () => {
      const { confirmed_height, final_height } = await net.client.status();
      return confirmed_height > final_height + 3;
    });
    await work();
  });
}

async function asAnn(t: TestContext, id: string): Promise<Visit> {
  const tab = await visit(t, browser, net.api);
  await tab.open("ballot", fund, id);
  await tab.useKey(ann);
  return tab;
}

async function vote({ page, press }: Visit, choice: string): Promise<void> {
  await page.getByLabel(choice, { exact: true }).check();
  await press(/^Sign and/);
}

test("a vote that is not final can be changed", async (t) => {
  await openBallot("twice");
  const tab = await asAnn(t, "twice");
  await withoutFinality(async () => {
    await vote(tab, "yes");
    await until(async () => (await counted("twice")) === 0);
    await vote(tab, "no");
    await until(async () => (await counted("twice")) === 1);
    await tab.miss(/is final|You voted/);
  });
  await tab.see("Your vote for no is final");
});

test("another device does not deny a vote that is not final", async (t) => {
  await openBallot("elsewhere");
  const phone = await asAnn(t, "elsewhere");
  await withoutFinality(async () => {
    await vote(phone, "yes");
    await until(async () => (await counted("elsewhere")) === 0);
    const laptop = await asAnn(t, "elsewhere");
    await laptop.see("You are member");
    await laptop.miss(/You have not voted|You voted/);
    await laptop.see("Your vote for yes is not final yet");
  });
});

test("a ballot whose opening is not final says so, and takes votes", async (t) => {
  const tab = await visit(t, browser, net.api);
  await withoutFinality(async () => {
    await openBallot("new", "--wait", "confirmed", "--closes", "2100-01-01T00:00:00Z");
    await tab.open("ballot", fund, "new");
    await tab.see(/Sure\?|No ballot/);
    await tab.miss("No ballot");
    await tab.see("The opening of this ballot is not final yet");
    await tab.useKey(ann);
    await vote(tab, "no");
    await until(async () => (await counted("new")) === 1);
  });
  await tab.see("You voted no");
  await tab.page.getByText("The opening of this ballot").waitFor({ state: "detached" });
});

test("an opening and a closing that are not final are shown, and called so", async (t) => {
  await openBallot("ending");
  const [list, voter] = [await visit(t, browser, net.api), await asAnn(t, "ending")];
  await voter.see("You have not voted");
  await withoutFinality(async () => {
    await openBallot("listed", "--wait", "confirmed");
    await net.run("treasury", "ballot", "close", fund, "--id", "ending", "--wait", "confirmed");
    await list.open("treasury", fund);
    await list.see("open, not final");
    await list.see("closed, not final");
    await voter.see("closed, not final");
    await voter.miss(/Sign and/);
  });
});

test("a deadline that no final block has passed ends the voting", async (t) => {
  await openBallot("soon", "--closes", new Date(Date.now() + 15_000).toISOString());
  const tab = await asAnn(t, "soon");
  await withoutFinality(() => tab.see("Voting has ended"));
});

test("a wait for finality ends once its node is cut off, though it has seen the block", async () => {
  const client = new Client(net.api, { patienceMs: PATIENCE_MS });
  await withoutFinality(async () => {
    const payment = net.signer.sign({ type: "transfer", to: ann.address, amount: "1" });
    const { id } = await client.send(payment, { level: "confirmed" });
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const wait = new Client(client, { patienceMs: 2_000 }).wait(id, { signal });
    await net.pausing([1, 2], () => assert.rejects(wait, OutcomeUnknown));
    assert.ok(!signal.aborted);
  });
});
