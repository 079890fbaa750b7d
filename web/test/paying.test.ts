// A payment's page never contradicts the chain, and never leads a member to pay twice.

import assert from "node:assert/strict";
import { after, type TestContext, test } from "node:test";
import type { Route } from "playwright-core";
import { type Action, chainId, Key, nonceOf, Signer } from "../client/index.ts";
import { launch } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { Cooperative } from "./membership.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));
const coop = await Cooperative.found(net, browser);

const SENDING = /\/v1\/transactions\?/;
const AGAIN = "Pay it a second time";

/** A member who has a phone and a key file, and a shop that nobody else pays. */
async function customer(t: TestContext) {
  const [phone, key, shop] = [await coop.member(t), Key.generate(), Key.generate().address];
  await phone.open("add-key", key.address);
  await phone.press("Yes, add my device");
  await phone.see("can now use your account");
  const chain = chainId(await net.client.genesis());
  const send = (action: Action, nonce?: number) =>
    net.client.send(new Signer(chain, key, nonce).forAccount(phone.account).sign(action));
  /** The nonce that release 0.4.0 gave a link for 5 coins. */
  const nonce = (memo: string, occasion = "") =>
    nonceOf(JSON.stringify([shop, "5000000", memo, occasion]));
  return {
    ...phone,
    shop,
    send,
    nonce,
    payAsRelease4: (memo: string, occasion = "") =>
      send({ type: "transfer", to: shop, amount: "5000000", memo }, nonce(memo, occasion)),
    openAnew: async (...parts: string[]) => {
      await phone.page.goto("about:blank");
      await phone.open("pay", shop, ...parts);
    },
    pay: async () => {
      await phone.press(/^Pay$/);
      await phone.see("You have paid this.");
    },
    references: async () => (await net.client.history(shop)).entries.map(({ memo }) => memo ?? ""),
  };
}

test("a cancelled payment is not called paid, and its link then pays once", async (t) => {
  const { send, nonce, openAnew, see, miss, pay, references } = await customer(t);
  await send({ type: "cancel", nonce: nonce("one") });
  await send({ type: "cancel", nonce: nonce("two") }, nonce("two"));
  for (const memo of ["one", "two"]) {
    await openAnew("5", memo);
    await see(/It was not paid|You have paid/);
    await miss("You have paid");
    await pay();
    await openAnew("5", memo);
    await see("You have paid this.");
  }
  assert.deepEqual(await references(), ["one", "two"]);
});

test("a link that fails in a block, and is paid at the second try, stays paid", async (t) => {
  const { page, send, nonce, openAnew, see, miss, pay, references } = await customer(t);
  await failWith(send, nonce("order"));
  await openAnew("5", "order");
  await see("It was not paid");
  await pay();
  await page.evaluate(() => localStorage.removeItem("marrowgate.sent"));
  await openAnew("5", "order");
  await see("You have paid this.");
  await miss("It was not paid");
  assert.deepEqual(await references(), ["order"]);
});

/** Uses a nonce for a transaction that fails in its block. */
async function failWith(send: Awaited<ReturnType<typeof customer>>["send"], nonce: number) {
  const call = (await net.client.contract(coop.treasury))?.call(
    "cancel_cash_out",
    { number: 9 },
    500,
  );
  assert.ok((await send(call ?? assert.fail(), nonce)).failure);
}

test("what was paid under release 0.4.0 is still known, even after a second try", async (t) => {
  const { send, nonce, payAsRelease4, openAnew, see, miss } = await customer(t);
  await failWith(send, nonce("retried"));
  await payAsRelease4("retried", "0123456789abcdef");
  await payAsRelease4("plain");
  await payAsRelease4("INV", "7");
  for (const [link, words] of [
    ["plain", "You have paid this."],
    ["plain/", "You have paid this."],
    ["retried/0123456789abcdef", "You have paid this."],
    ["INV/7", "You have paid this."],
    ["retried", "You paid the same amount"],
    ["INV/7/001", "may have been paid, with only the start of its reference"],
  ] as const) {
    await openAnew("5", ...link.split("/"));
    await see(/a second time|It was not/);
    await miss("It was not paid");
    await see(words);
  }
});

test("each link with slashes in its reference is a payment of its own", async (t) => {
  const { page, openAnew, see, miss, press, pay, references } = await customer(t);
  for (const number of ["001", "002"]) {
    await openAnew("5", "INV", "2027", number);
    await page.getByRole("button", { name: /^Pay/ }).waitFor();
    await miss("You have paid");
    await pay();
  }
  await openAnew("2.50");
  await pay();
  await openAnew("2.50");
  await see(/You paid by this link on .*\d{4}/);
  await miss("You have paid this");
  await press(AGAIN);
  await pay();
  assert.deepEqual(await references(), ["INV/2027/001", "INV/2027/002", "", ""]);
});

for (const isDelivered of [true, false]) {
  test(`a payment whose ${isDelivered ? "reply" : "request"} is lost is not typed again unwarned`, async (t) => {
    const { page, openAnew, see, miss, press, references } = await customer(t);
    const type = async () => {
      await openAnew("", "cheese");
      await page.getByLabel("Amount").fill("11");
      await press("Continue");
    };
    await type();
    const cut = (route: Route) => route.abort();
    const lose = async (route: Route) => {
      await page.route(/\/v1\//, cut);
      if (isDelivered) await net.client.send(route.request().postDataJSON());
      await route.abort();
    };
    await page.route(SENDING, lose, { times: 1 });
    await press(/^Pay$/);
    await see(/It is safe to send it again|no node answers/);
    await miss("no node answers");
    await see("This may have been paid");
    await page.unroute(/\/v1\//, cut);

    await type();
    await see(AGAIN);
    assert.equal(await page.getByRole("button", { name: /^Pay$/ }).count(), 0);
    if (isDelivered) await see("You paid the same amount");
    else {
      await page.getByRole("link", { name: "See that payment" }).click();
      await press("Send it again");
      await see("You have paid this.");
    }
    assert.deepEqual(await references(), ["cheese"]);
  });
}

test("a second payment by one link that may be lost is named before a third", async (t) => {
  const { page, openAnew, see, press, pay } = await customer(t);
  await openAnew("3");
  await pay();
  await press(AGAIN);
  await page.route(SENDING, (route) => route.abort());
  await Promise.all([page.waitForRequest(SENDING), press(/^Pay$/)]);
  await openAnew("3");
  await press(AGAIN);
  await page
    .getByRole("button", { name: /^Pay$/ })
    .or(page.getByText("See that payment"))
    .waitFor();
  assert.equal(await page.getByRole("button", { name: /^Pay$/ }).count(), 0);
  await see("This may have been paid");
});

test("a refusal of a second copy does not deny the first, which is then paid", async (t) => {
  const { page, openAnew, see, miss, press, references } = await customer(t);
  await openAnew("5", "late");
  await page.route(SENDING, (route) => route.abort());
  const [first] = await Promise.all([page.waitForRequest(SENDING), press(/^Pay$/)]);
  await openAnew("5", "late");
  await page.getByRole("button", { name: /^Pay$|Send it again/ }).waitFor();
  assert.match(await page.locator("main").innerText(), /This may have been paid/);
  const json = { code: "bad_request", message: "not this one" };
  await page.route(SENDING, (route) => route.fulfill({ status: 400, json }));
  await press("Send it again");
  await see("not this one");
  await see("This may have been paid");
  await miss("It was not paid");
  await net.client.send(first.postDataJSON());
  await see("You have paid this.");
  assert.deepEqual(await references(), ["late"]);
});

test("a cut and a reload at any request of a payment leave it paid once", async (t) => {
  const { page, openAnew, see, miss, press, references } = await customer(t);
  const memos: string[] = [];
  const paid = page.getByText("You have paid this.");
  const again = page.getByRole("button", { name: "Send it again" });
  for (let [allowed, isWhole] = [0, false]; !isWhole; allowed++) {
    const memo = `cut-${allowed}`;
    memos.push(memo);
    await openAnew("1", memo);
    await page.locator("button.primary[aria-disabled=false]").waitFor();
    let left = allowed;
    let tell = (_: boolean) => {};
    const isCut = new Promise<boolean>((resolve) => {
      tell = resolve;
    });
    await page.route(/\/v1\//, (route) => {
      if (left-- > 0) return route.continue();
      tell(false);
      // It is never answered.
      return undefined;
    });
    await press(/^Pay$/);
    await see(/may have been paid|on its way|You have paid this|Checking/);
    isWhole = await Promise.race([
      isCut,
      paid.waitFor().then(
        () => true,
        () => false,
      ),
    ]);
    await page.goto("about:blank");
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await openAnew("1", memo);
    await see(/Send it again|You have paid this/);
    await miss("It was not paid");
    // The button goes by itself if the first copy arrives.
    await until(async () => {
      await again.evaluateAll((found) => (found[0] as HTMLElement | undefined)?.click());
      return paid.count();
    });
    assert.deepEqual(await references(), memos);
  }
  assert.ok(memos.length > 3);
});
