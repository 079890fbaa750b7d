// Chromium, and pages that fail their test on any error, dialog or request to another host.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import {
  type Browser,
  type BrowserContext,
  type BrowserContextOptions,
  chromium,
  type Page,
} from "playwright-core";
import type { Key } from "../client/index.ts";
import { PATIENCE_MS } from "./devnet.ts";

/** A name for the devnet under which, unlike under `localhost`, a page has no `crypto.subtle`. */
const HOST = "console.test";

export const PASSPHRASE = "blåbær on rye bread";

export const PHONE = { viewport: { width: 360, height: 740 }, isMobile: true, hasTouch: true };

export const keyFile = (key: Key) => ({
  name: "key.json",
  mimeType: "application/json",
  buffer: Buffer.from(key.toFile()),
});

export const launch = (): Promise<Browser> => chromium.launch(program());

/** A browser that keeps its storage in the folder `profile`, as a member's does. */
export const launchWithProfile = (profile: string): Promise<BrowserContext> =>
  chromium.launchPersistentContext(profile, program());

function program() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  assert.ok(executablePath, "install chromium, or give its path in CHROMIUM");
  const args = [
    `--host-resolver-rules=MAP ${HOST} 127.0.0.1, MAP * ~NOTFOUND`,
    "--no-proxy-server",
    // The tests' own TLS proxy signs its certificate itself.
    "--ignore-certificate-errors",
    "--disable-gpu",
  ];
  return { executablePath, args };
}

export interface Visit {
  page: Page;
  /** The address and body of every request so far. */
  sent: string[];
  open: (...route: (string | number)[]) => Promise<unknown>;
  /** Waits until the page shows `text`. */
  see: (text: string | RegExp) => Promise<void>;
  /** Checks that the page does not show `text` now. */
  miss: (text: string | RegExp) => Promise<void>;
  press: (button: string | RegExp) => Promise<void>;
  useKey: (key: Key) => Promise<void>;
  /** On the key's page, has the device remember the open key under `PASSPHRASE`. */
  remember: () => Promise<void>;
  unlock: (passphrase?: string) => Promise<void>;
  /** Keeps back what the page sends. It gives, once something is held, the function that lets it go. */
  holdSending: () => Promise<{ held: Promise<() => void> }>;
  /** Leaves a picture in the folder `SCREENSHOTS`, if that is set. */
  shoot: (name: string) => Promise<void>;
}

/** Visits in one `BrowserContext` are tabs that share their storage. */
export async function visit(
  t: TestContext,
  browser: Browser | BrowserContext,
  api: string,
  options?: BrowserContextOptions,
): Promise<Visit> {
  const { protocol, port } = new URL(api);
  const origin = `${protocol}//${HOST}:${port}`;
  const page = await ("pages" in browser ? browser.newPage() : browser.newPage(options));
  const [faults, sent]: [string[], string[]] = [[], []];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  page.on("dialog", (dialog) => faults.push(`a dialog: ${dialog.message()}`));
  page.on("console", (message) => {
    const isRefusal = message.text().startsWith("Failed to load resource");
    if (message.type() === "error" && !isRefusal) faults.push(message.text());
  });
  page.on("request", (request) => {
    sent.push(`${request.url()} ${request.postData() ?? ""}`);
    if (new URL(request.url()).origin !== origin) faults.push(`a request to ${request.url()}`);
  });
  t.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  return {
    page,
    sent,
    open: (...route) => page.goto(`${origin}/#/${route.map(encodeURIComponent).join("/")}`),
    see: (text) => page.locator("main").getByText(text).first().waitFor(),
    miss: async (text) =>
      assert.deepEqual(await page.locator("main").getByText(text).allTextContents(), []),
    press: (name) => page.getByRole("button", { name }).click(),
    useKey: (key) => page.getByLabel("Open key file").setInputFiles(keyFile(key)),
    remember: async () => {
      await page.getByLabel("New passphrase").fill(PASSPHRASE);
      await page.getByRole("button", { name: "Remember it" }).click();
      await page.getByText("This device remembers it").waitFor();
    },
    unlock: async (passphrase = PASSPHRASE) => {
      await page.getByLabel("Passphrase", { exact: true }).fill(passphrase);
      await page.getByRole("button", { name: "Unlock" }).click();
    },
    holdSending: async () => {
      let release = () => {};
      const released = new Promise<void>((resolve) => {
        release = resolve;
      });
      const url = /\/v1\/transactions\?/;
      await page.route(url, (route) => released.then(() => route.fallback()));
      return { held: page.waitForRequest(url).then(() => release) };
    },
    shoot: async (name) => {
      const folder = process.env.SCREENSHOTS;
      if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
    },
  };
}
