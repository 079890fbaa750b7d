// The console loses no member's key, and hides no change of one.

import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { addressOf, Invitation, Key } from "../client/index.ts";
import { launch, visit } from "./browser.ts";
import { Devnet, until } from "./devnet.ts";
import { Cooperative } from "./membership.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));
const coop = await Cooperative.found(net, browser);

async function claimWith(link: string, key: string) {
  const invitation = new Invitation(link);
  const signer = await net.client.signer(invitation.oneTimeKey, invitation.account);
  await net.client.send(signer.sign(invitation.claim(key)));
}

test("a passkey without PRF opens the account in a browser that has none of the first one's data", async (t) => {
  const [first, later] = [await coop.member(t, false), await coop.phone(t, false)];
  const { credentials } = await first.tools.send("WebAuthn.getCredentials", first.authenticator);
  await later.page.addInitScript(() => Reflect.deleteProperty(Crypto.prototype, "subtle"));
  for (const credential of credentials)
    await later.tools.send("WebAuthn.addCredential", { ...later.authenticator, credential });
  await later.open("pay", Key.generate().address, "1", "tea");
  await later.press("Sign in with your passkey");
  await later.see(/^tea$|That passkey/);
  await later.miss("That passkey");
  await later.press(/^Pay$/);
  await later.see("You have paid this.");

  const secret = Buffer.from(credentials[0]?.userHandle ?? "", "base64").toString("hex", 36);
  const stored = await first.page.evaluate(() => JSON.stringify(localStorage));
  assert.equal(secret.length, 56);
  assert.ok(![stored, ...first.sent, ...later.sent].some((it) => it.includes(secret)));
});

test("a browser without passkeys offers no claim, and says where to open the link", async (t) => {
  const [{ link }, app] = [await coop.invite(), await coop.phone(t, false)];
  await app.page.addInitScript(() => Reflect.deleteProperty(window, "PublicKeyCredential"));
  await app.follow(link);
  await app.see(/passkey/);
  await app.miss("Set up my account");
  await app.see("Open this link in your device's own browser");
});

test("a key that release 0.4.0 kept in the browser still pays", async (t) => {
  const [{ link, account }, device] = [await coop.invite(), await coop.phone(t, false)];
  await device.open("member");
  const pair = await device.page.evaluateHandle(
    () => crypto.subtle.generateKey("Ed25519", false, ["sign"]) as Promise<CryptoKeyPair>,
  );
  const bytes = await pair.evaluate(async ({ publicKey }) => [
    ...new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)),
  ]);
  const key = addressOf(Uint8Array.from(bytes));
  await pair.evaluate(
    ({ privateKey }, member) =>
      new Promise<void>((resolve) => {
        localStorage.setItem("marrowgate.member", JSON.stringify(member));
        const opening = indexedDB.open("marrowgate.keys");
        opening.onupgradeneeded = () =>
          opening.result.createObjectStore("keys").put(privateKey, member.key);
        opening.onsuccess = () => resolve();
      }),
    { account, treasury: coop.treasury, key, passkey: null, isLocal: true },
  );
  await claimWith(link, key);
  await device.open("pay", Key.generate().address, "1", "tea");
  await device.page.reload();
  await device.press(/^Pay$/);
  await device.see("You have paid this.");
});

test("the key that the board approves opens the account, though a newer one has been made", async (t) => {
  const { id, link } = await coop.invite("--delay", "10s");
  await claimWith(link, Key.generate().address);
  const { page, open, press, see } = await coop.phone(t, false);
  const shown = () => page.locator("p.mono").innerText();
  await open("join", coop.treasury, id);
  await press("Make a passkey");
  const first = await shown();
  await press("Start again with a new passkey");
  await until(async () => (await shown()) !== first);
  await page.reload();
  await coop.board("replace-key", id, first);
  await see("The board has approved this key");
  await see("100.00");
  await open("pay", Key.generate().address, "1", "tea");
  await press(/^Pay$/);
  await see("You have paid this.");
});

test("every page warns of a replacement of the keys, and can stop it", async (t) => {
  const { id, account, page, open, press, see } = await coop.member(t);
  await coop.board("replace-key", id, Key.generate().address);
  const shop = `pay/${Key.generate().address}/5/tea`;
  for (const route of [
    "member",
    "devices",
    "pay",
    "cash-out",
    `request/${account}`,
    "chain",
    shop,
  ]) {
    await open(...route.split("/"));
    await page.reload();
    await see("Your keys are about to change");
  }
  await press("Stop it");
  await page.getByText("Your keys are about to change").waitFor({ state: "detached" });
  await until(async () => (await net.client.accountKeys(account)).has_objected);
});

test("an officer is told whether their revocation of a new key came in time", async (t) => {
  const other = await Cooperative.found(net, browser);
  const [bob, file] = [await net.user("10"), join(net.dir, "bob.json")];
  await writeFile(file, bob.toFile(), { mode: 0o600 });
  await net.run("transfer", net.signer.address, "0", "--key", file);
  await other.board("officers", net.signer.address, bob.address, "--threshold", "2");
  const ann = await visit(t, browser, net.api);
  const propose = async (id: string) => {
    const { proposal = "" } = await other.board("replace-key", id, Key.generate().address);
    await ann.open("proposal", other.treasury, proposal);
    return proposal;
  };
  const proposal = await propose("m1");
  await ann.useKey(await net.key());
  const { held } = await ann.holdSending();
  await ann.press("Sign and revoke");
  const release = await held;
  await other.board("approve", proposal, "--key", file);
  release();
  await ann.see(/Your revocation (is final|came too late)/);
  await ann.miss("Your revocation is final");
  await ann.see("This has been carried out.");

  await propose("m2");
  await ann.press("Sign and revoke");
  await ann.see("Your revocation is final");
  await ann.see("It was revoked, and was not carried out.");
});

test("the user handle of a passkey without PRF does not give its member's key", async (t) => {
  const [own, other] = [await coop.member(t, false), await coop.phone(t, false)];
  const { credentials } = await own.tools.send("WebAuthn.getCredentials", own.authenticator);
  const { privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const credential = {
    ...(credentials[0] ?? assert.fail()),
    privateKey: privateKey.export({ type: "pkcs8", format: "der" }).toString("base64"),
  };
  await other.tools.send("WebAuthn.addCredential", { ...other.authenticator, credential });
  await other.open("member");
  await other.press("Sign in with your passkey");
  await other.see(/does not open your account|In and out/);
  await other.miss("In and out");
});
