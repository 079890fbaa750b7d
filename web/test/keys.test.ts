// How the console stores a key, in Chromium on a real node.

import assert from "node:assert/strict";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { Key } from "../client/index.ts";
import { launch, launchWithProfile, PASSPHRASE, PHONE, visit } from "./browser.ts";
import { Devnet } from "./devnet.ts";

const [net, browser] = await Promise.all([Devnet.start(1), launch()]);
after(() => Promise.all([net.stop(), browser.close()]));

const seedOf = (key: Key): string => JSON.parse(key.toFile()).seed;

async function filesWith(folder: string, needles: Buffer[]): Promise<string[]> {
  const entries = await readdir(folder, { recursive: true, withFileTypes: true });
  const found: string[] = [];
  for (const entry of entries.filter((it) => it.isFile())) {
    const bytes = await readFile(join(entry.parentPath, entry.name));
    if (needles.some((needle) => bytes.includes(needle))) found.push(entry.name);
  }
  return found;
}

test("a key that was remembered and forgotten leaves no seed in the browser's profile", async (t) => {
  const [key, profile] = [Key.generate(), join(net.dir, "profile")];
  // A browser writes its storage out when it closes.
  for (const isFirst of [true, false]) {
    const context = await launchWithProfile(profile);
    t.after(() => context.close());
    const { open, see, press, useKey, remember } = await visit(t, context, net.api);
    await open("key");
    if (isFirst) {
      await useKey(key);
      await remember();
    } else {
      await press(/^Forget/);
      await see("Open key file");
    }
    await context.close();
  }
  assert.notDeepEqual(await filesWith(profile, [Buffer.from(key.address)]), []);
  const forms = (["utf8", "utf16le", "hex"] as const).map((it) => Buffer.from(seedOf(key), it));
  assert.deepEqual(await filesWith(profile, forms), []);
});

test("a remembered key opens only with its passphrase, however its accents are typed", async (t) => {
  const key = Key.generate();
  const tab = await visit(t, browser, net.api, PHONE);
  await tab.open("key");
  await tab.useKey(key);
  await tab.page.getByLabel("New passphrase").fill("short");
  await tab.press("Remember it");
  await tab.see("needs at least 10 characters");
  await tab.remember();
  await tab.page.reload();
  await tab.unlock("not the passphrase");
  await tab.see("the passphrase is wrong");
  await tab.shoot("locked-key");
  assert.equal(await tab.page.evaluate(() => document.documentElement.scrollWidth), 360);
  await tab.miss("The key in this browser");
  await tab.unlock(PASSPHRASE.normalize("NFD"));
  await tab.see("The key in this browser");
  await tab.see(key.address);
});

test("a key that an earlier release stored in the clear still opens, and can be sealed", async (t) => {
  const key = Key.generate();
  const { page, open, see, remember } = await visit(t, browser, net.api);
  await open("key");
  await page.evaluate((text) => localStorage.setItem("marrowgate.key", text), key.toFile());
  await page.reload();
  await see(key.address);
  await see("stored it without a passphrase");
  await remember();
  assert.ok(!(await page.evaluate(() => JSON.stringify(localStorage))).includes(seedOf(key)));
});
