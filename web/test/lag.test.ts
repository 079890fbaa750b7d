// The console while finality lags, and on changes of the chain, in Chromium on real nodes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, type TestContext, test } from "node:test";
import { Key } from "../client/index.ts";
import { launch, visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { SmallCoop } from "./small-coop.ts";
import { card, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(5), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const confirmed = net.client.at("confirmed");
const asProducer = (index: number, ...words: string[]) =>
  net.run("chain", ...words, "--key", join(net.node(index).home, "key.json"));
const { proposal = "", id = "" } = await asProducer(0, "propose", "--remove", "node4");

/** Until the test ends, blocks go on without becoming final. */
function stallFinality(t: TestContext): void {
  for (const { pid } of [net.node(3), net.node(4)]) {
    process.kill(pid, "SIGSTOP");
    t.after(() => process.kill(pid, "SIGCONT"));
  }
}

test("the command that approves a change names a producer's key", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("producers");
  await tab.see("marrowgate chain approve");
  await says(tab, /--key/);
});

test("the transaction of a change says what it asks for", async (t) => {
  const tab = await visit(t, browser, net.api);
  await tab.open("transaction", id);
  await tab.see("Nonce");
  await says(tab, /remov/i, card("Request"));
});

test("a member's first page lists a payment that is not final yet", async (t) => {
  const [coop, shop] = [await SmallCoop.create(net, ["ada"]), Key.generate().address];
  const device = await phone(t, browser, await site(t, net), true);
  await claim(device, (await coop.invite("ada")).link);
  await device.open("pay", shop, "12.50", "cheese");
  stallFinality(t);
  await device.press(/^Pay$/);
  await until(async () => (await confirmed.account(shop)).balance === "12500000");
  await device.open("member");
  await device.see("In and out");
  await says(device, /12\.50/);
});

// This one comes last, because it removes a producer.
test("a change that is decided is shown until it takes effect", async (t) => {
  for (const index of [1, 3]) await asProducer(index, "approve", proposal);
  stallFinality(t);
  await asProducer(2, "approve", proposal, "--wait", "none");
  const decided = await until(async () => (await confirmed.chain()).changes[0]);
  assert.equal(decided.first_height, null);
  const tab = await visit(t, browser, net.api);
  await tab.open("producers");
  await tab.see("node4");
  await says(tab, /Remove the producer node4/);
});
