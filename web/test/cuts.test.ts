// The network is cut at each request of an action, behind a TLS proxy, and the page is then reloaded.
//
// By default only the request that carries the transaction is cut. `EVERY_CUT=1` takes each in turn.

import assert from "node:assert/strict";
import { after, describe, type TestContext, test } from "node:test";
import { Key, Treasury } from "../client/index.ts";
import { keyFile, launch } from "./browser.ts";
import { Devnet, endless, until } from "./devnet.ts";
import { claim, phone, site } from "./phone.ts";
import { SmallCoop, signedBy } from "./small-coop.ts";
import { omits } from "./words.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

/** The number of the request after the press, or null for the one with the transaction. */
const CUTS = [null, ...Array(process.env.EVERY_CUT ? 8 : 0).keys()];
const newcomers = Array.from({ length: 6 * CUTS.length }, (_, index) => `new-${index}`);
const coop = await SmallCoop.create(net, ["payer", "saver", "voter", ...newcomers]);
const treasury = (await Treasury.open(net.client, coop.fund)) ?? assert.fail();
const clerk = await net.clerkOf(coop.fund);
await coop.run("bank offer", "--currency", "EUR", "--minimum", "1");

const DENIAL = /It was not|does not count|refused|Nothing was cancelled|not to have been sent/;

interface Deed {
  /** Makes the page ready for the press, as after each reload. */
  prepare?: () => Promise<unknown>;
  /** What its user does before the press, whenever the page does not offer that. */
  reveal?: () => Promise<unknown>;
  button: RegExp;
  success: RegExp;
  /** How often the chain has done it. */
  times: () => Promise<number>;
}

async function device(t: TestContext, id?: string) {
  const own = await phone(t, browser, await site(t, net), true);
  if (id) await claim(own, (await coop.invite(id)).link);
  return own;
}

type Phone = Awaited<ReturnType<typeof device>>;

async function cutEverywhere(own: Phone, begin: (name: string) => Promise<Deed>) {
  const { page } = own;
  for (const cut of CUTS)
    for (const isDelivered of [false, true]) {
      const { prepare, reveal, button, success, times } = await begin(`cut-${cut}-${isDelivered}`);
      const claimsSuccess = async () => {
        const claims = (await page.locator("main").getByText(success).count()) > 0;
        if (claims) assert.equal(await times(), 1);
        return claims;
      };
      await prepare?.();
      await reveal?.();
      const control = page.getByRole("button", { name: button });
      await control.click({ trial: true });
      let [seen, isCut] = [0, false];
      await page.route(/\/v1\//, async (route) => {
        if (isCut) return route.abort();
        const request = route.request();
        isCut = cut === null ? request.url().includes("/v1/transactions?") : seen++ === cut;
        if (!isCut) return route.continue();
        const { pathname, search } = new URL(request.url());
        if (isDelivered)
          await fetch(net.api + pathname + search, {
            method: request.method(),
            body: request.postData(),
          });
        return route.abort();
      });
      await control.click();
      await until(async () => isCut);
      await omits(own, DENIAL);
      await claimsSuccess();
      await page.unrouteAll({ behavior: "wait" });
      await page.reload();
      await prepare?.();
      await omits(own, DENIAL);
      // Its user presses whatever the page still offers.
      const press = async () => {
        await reveal?.();
        await control.click({ timeout: 1_000 });
      };
      await until(async () => (await claimsSuccess()) || press().catch(() => {}));
    }
}

test("a payment is made once, wherever the network is cut", async (t) => {
  const own = await device(t, "payer");
  await cutEverywhere(own, async (name) => {
    const shop = Key.generate().address;
    await own.open("pay", shop, "1", name);
    const times = async () => Number((await net.client.account(shop)).balance) / 1e6;
    return { button: /^(Pay|Send it again)$/, success: /You have paid this/, times };
  });
});

test("a cash-out is asked for once, wherever the network is cut", async (t) => {
  const own = await device(t, "saver");
  let asked = 0;
  await cutEverywhere(own, async (name) => {
    const earlier = asked++;
    await own.open("cash-out", "1", name);
    const times = async () => (await treasury.cashOutsOf({ Id: "saver" })).length - earlier;
    return { button: /^(Cash out|Send it again)$/, success: /You have asked for this/, times };
  });
});

test("a vote is called counted only if it is, wherever the network is cut", async (t) => {
  const own = await device(t, "voter");
  await cutEverywhere(own, async (name) => {
    await coop.run("ballot open", "--id", name, `${name}?`);
    await own.open("ballot", coop.fund, name);
    await own.see(`${name}?`);
    const prepare = () => own.page.getByRole("radio", { name: "yes" }).check();
    const times = async () => (await treasury.marks(name, { Id: "voter" }))?.length ?? 0;
    return { prepare, button: /^Sign and (change )?vote$/, success: /You voted yes/, times };
  });
});

test("an approval is called carried out only if it is, wherever the network is cut", async (t) => {
  const [own, key] = [await device(t), await net.key()];
  await cutEverywhere(own, async (name) => {
    const payee = Key.generate().address;
    const { proposal = "" } = await coop.run("withdraw", payee, "1", "--id", name, "--key", clerk);
    await own.open("proposal", coop.fund, proposal);
    await own.page.reload();
    const prepare = async () => {
      await own.see(/Open key file|carried out/);
      if (await own.page.getByLabel("Open key file").count()) await own.useKey(key);
    };
    const times = async () => Number((await net.client.account(payee)).balance) / 1e6;
    return { prepare, button: /^Sign and approve$/, success: /This has been carried out\./, times };
  });
});

// These mostly wait, so they share the time.
describe("wherever the network is cut", { concurrency: 3 }, () => {
  const keysOf = async (account: string) => (await net.client.accountKeys(account)).keys;
  const inviteNewcomer = async ({ tools, authenticator }: Phone) => {
    // A virtual authenticator has room for only a few passkeys.
    await tools.send("WebAuthn.clearCredentials", authenticator);
    return coop.invite(newcomers.pop() ?? assert.fail());
  };
  /** After a reload, the page asks for the key again if it has anything to offer. */
  const reopen = (own: Phone, key: Key, over: RegExp) => async () => {
    await own.see(new RegExp(`Open key file|${over.source}`));
    const field = own.page.getByLabel("Open key file");
    if (!(await field.count())) return;
    // The form goes once the page learns that nothing is left to do.
    await field.setInputFiles(keyFile(key), { timeout: 5_000 }).catch(() => {});
  };

  test("a claim gives the account one key", async (t) => {
    const own = await device(t);
    await cutEverywhere(own, async () => {
      const { link, account } = await inviteNewcomer(own);
      await own.follow(link);
      const times = async () => (await keysOf(account)).length;
      return { button: /^Set up my account$/, success: /^Your money$/, times };
    });
  });

  test("a device is called added only if it is", async (t) => {
    const own = await device(t);
    await cutEverywhere(own, async () => {
      const [{ link, account }, added] = [await inviteNewcomer(own), Key.generate()];
      await claim(own, link);
      await own.open("add-key", added.address);
      const times = async () => (await keysOf(account)).filter((it) => it === added.address).length;
      return { button: /^Yes, add my device$/, success: /can now use your account/, times };
    });
  });

  test("a synced passkey gets one successor", async (t) => {
    const own = await device(t);
    await cutEverywhere(own, async () => {
      const { link, account } = await inviteNewcomer(own);
      await claim(own, link);
      await own.open("devices");
      const times = async () => (await keysOf(account)).length - 1;
      return { button: /^Replace this passkey$/, success: /The new passkey works/, times };
    });
  });

  test("a call is called cancelled only if it is", async (t) => {
    const [own, key, load] = [await device(t), await net.user("10000"), await net.deployLoad()];
    const signer = await net.client.signer(key);
    await cutEverywhere(own, async () => {
      const id = await net.client.submit(signer.sign(endless(load)));
      await until(async () => (await net.client.transaction(id))?.progress);
      await own.open("transaction", id);
      await own.page.reload();
      const success = /Your cancel worked/;
      const ask = own.page.getByRole("button", { name: "Cancel this transaction" });
      const times = async () =>
        Number((await net.client.transaction(id))?.failure?.code === "cancelled");
      const reveal = () => ask.click({ timeout: 5_000 });
      return {
        prepare: reopen(own, key, success),
        reveal,
        button: /^Sign and cancel$/,
        success,
        times,
      };
    });
  });

  test("a proposal is called revoked only if it is", async (t) => {
    const [own, key, bob] = [await device(t), await net.key(), await net.user("10")];
    const pair = await SmallCoop.create(net, ["ada"]);
    await net.run("transfer", key.address, "0", ...(await signedBy(net, bob)));
    await pair.run("officers", key.address, bob.address, "--threshold", "2");
    const fund = ((await Treasury.open(net.client, pair.fund)) ?? assert.fail()).fund;
    await cutEverywhere(own, async (name) => {
      const { proposal = "" } = await pair.run("withdraw", bob.address, "1", "--id", name);
      await own.open("proposal", pair.fund, proposal);
      await own.page.reload();
      const success = /It was revoked, and was not carried out/;
      const times = async () =>
        Number((await fund.view("fate", { proposal }, "confirmed")) === "Revoked");
      return { prepare: reopen(own, key, success), button: /^Sign and revoke$/, success, times };
    });
  });
});
