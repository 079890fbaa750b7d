// What a proposal's page says of terms that have been paid or proposed before. In Chromium, on a real node.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import { Board, Key, type PaymentOrder, Treasury } from "../client/index.ts";
import { mayBeRespelt } from "../client/repeats.ts";
import { launch, visit } from "./browser.ts";
import { crowd, Devnet, until } from "./devnet.ts";
import { file, SmallCoop, signedBy } from "./small-coop.ts";
import { card, omits, says } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const [ann, bob] = await Promise.all([net.key(), net.user("100")]);
const asBob = await signedBy(net, bob);
await net.run("transfer", ann.address, "0", ...asBob);

/** Bob proposes, and Ann's approval is the last. */
async function ofTwo() {
  const coop = new SmallCoop(net, await net.createTreasury(crowd(3)));
  await coop.run("officers", ann.address, bob.address, "--threshold", "2");
  const treasury = (await Treasury.open(net.client, coop.fund)) ?? assert.fail();
  const propose = async (command: string, ...rest: string[]) =>
    (await coop.run(command, ...rest, ...asBob)).proposal ?? assert.fail();
  return { coop, treasury, propose };
}

async function asAnn(t: TestContext, { fund }: SmallCoop, proposal: string) {
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", fund, proposal);
  await tab.useKey(ann);
  return tab;
}

test("a like list that is paid while the page is open takes a second look", async (t) => {
  const { coop, treasury, propose } = await ofTwo();
  const list = [
    await file(net, ["member,amount", "m0,50", "m1,20"]),
    "--rows",
    "2",
    "--total",
    "70",
  ];
  const first = await propose("pay", ...list, "--id", "refund-2027");
  const tab = await asAnn(t, coop, await propose("pay", ...list, "--id", "refunds"));
  await tab.see("Yours would be the last approval");
  await omits(tab, /AGAIN/);
  await coop.run("approve", first);
  await tab.press("Sign and approve");
  await says(tab, /now says “This pays AGAIN: the list “refund-2027”/);
  await says(
    tab,
    /“refund-2027” has the same count and totals, and was paid/,
    card("What is proposed"),
  );
  assert.equal(await treasury.payment("refunds"), null);
  await tab.press("Sign and approve");
  await until(() => treasury.payment("refunds"));
});

test("what may spell an old payment's id anew is left to the command", async (t) => {
  const { coop, propose } = await ofTwo();
  await coop.run("approve", await propose("withdraw", bob.address, "5", "--id", "Earlier"));
  const proposal = await propose("withdraw", bob.address, "5", "--id", "Miete-Maerz");
  const tab = await visit(t, browser, net.api);
  // Only an earlier release could give the first payment this id.
  await tab.page.route(/\/view/, async (route) => {
    const response = await route.fetch({
      url: route.request().url().replace("console.test", "127.0.0.1"),
    });
    await route.fulfill({
      response,
      body: (await response.text()).replace('"Earlier"', '"Miete März"'),
    });
  });
  await tab.open("proposal", coop.fund, proposal);
  await tab.useKey(ann);
  await says(tab, /may repeat the payment “Miete März”.*treasury approve/);
  assert.ok(await tab.page.getByRole("button", { name: "Sign and approve" }).isDisabled());
  await tab.page.unrouteAll({ behavior: "ignoreErrors" });
});

test("only an id that lacks an old one's letters, or other terms, rule a new spelling out", () => {
  const order = (id: string, amount = "5"): PaymentOrder => ({ id, kind: "Grant", amount });
  const may = (old: string, now: string) => !!mayBeRespelt(order(now), [order(old)]);
  assert.ok(may("2027 Q1", "2027-q1") && may("Straße", "strasse") && may("Moebel 1", "mobel1"));
  assert.ok(may("Miete März", "miete-marz") && may("\u041c\u0410\u04ae", "may"));
  assert.ok(!may("2027 Q1", "2027-Q2") && !may("Rent May", "rent-june") && !may("q1", "q-1"));
  assert.equal(mayBeRespelt(order("2027-q1", "6"), [order("2027 Q1")]), undefined);
});

test("a recovery that was carried out is not denied when a second one is revoked", async (t) => {
  const { coop, treasury, propose } = await ofTwo();
  const recovery = async () => {
    const to = treasury.register.info.address;
    // The client refuses to make this mistake.
    const body = JSON.stringify(net.signer.sign({ type: "transfer", to, amount: "9000000" }));
    assert.ok((await fetch(`${net.api}/v1/transactions`, { method: "POST", body })).ok);
    await until(async () => (await net.client.account(to)).balance !== "0");
    return propose("recover");
  };
  const proposal = await recovery();
  const tab = await asAnn(t, coop, proposal);
  await tab.press("Sign and approve");
  await tab.see("This has been carried out.");
  await tab.miss("proposed again.");
  assert.equal(await recovery(), proposal);
  await tab.see("the very same terms have been carried out 1 time before");
  await coop.run("revoke", proposal, ...asBob);
  await tab.see("These terms were carried out 1 time, and were then proposed again");
  await tab.see("The latest proposal: No such proposal is pending. It was revoked");
});

test("a lapsed order is not called carried out when a new board passes the same", async (t) => {
  const { coop, treasury, propose } = await ofTwo();
  const first = await propose("allowance", "9");
  const seats = [ann.address, bob.address, Key.generate().address, "--threshold", "2"];
  await coop.run("approve", await propose("officers", ...seats));
  const second = await propose("allowance", "9");
  assert.notEqual(second, first);
  await coop.run("approve", second);
  assert.deepEqual(await new Board(net.client, treasury).proposals(), []);
  const tab = await visit(t, browser, net.api);
  await tab.open("proposal", coop.fund, first);
  await tab.see("This proposal never had enough approvals");
  for (const command of ["approve", "revoke"])
    await assert.rejects(coop.run(command, first), /never had enough approvals/);
  await tab.open("proposal", coop.fund, second);
  await tab.see("This has been carried out.");
});
