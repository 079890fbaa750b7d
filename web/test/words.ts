// Checks of what a page says.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import type { Visit } from "./browser.ts";

/** Long enough for a page to have loaded all its parts. */
const HOLD_MS = 2_000;

export const card = (title: string): string => `section[aria-label="${title}"]`;

export function says({ page }: Visit, right: RegExp, part = "main"): Promise<void> {
  return page
    .locator(part)
    .filter({ has: page.getByText(right).filter({ visible: true }) })
    .or(page.locator(part).and(page.getByText(right)))
    .waitFor();
}

export async function omits({ page }: Visit, wrong: RegExp, part = "main"): Promise<void> {
  const loaded = page.locator(part, { hasNotText: "Loading…" });
  await loaded.waitFor();
  for (const end = Date.now() + HOLD_MS; Date.now() < end; await setTimeout(100))
    assert.doesNotMatch((await loaded.innerText()).replace(/\s+/g, " "), wrong);
}
