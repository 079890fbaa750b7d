// Tests that are expected to fail, because they show a bug that is still open.
//
// Node's `todo` accepts any outcome, so it would hide both a broken set-up and a fix.

import { AssertionError } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";

/** Asserts the right behaviour. */
export type Check = () => Promise<void>;

/** The time that a fixed page has to draw what it lacked, after the set-up's own waits. */
const SETTLE_MS = 750;
/** A check must hold this long, so that a page which is slow to go wrong is not called fixed. */
const HOLD_MS = 15_000;

/** Gives the assertion that `check` fails. It throws if there is none, or on any other error. */
export async function failureOf(check: Check, holdMs = HOLD_MS): Promise<AssertionError> {
  const deadline = Date.now() + holdMs;
  do {
    try {
      await check();
    } catch (error) {
      if (error instanceof AssertionError) return error;
      throw error;
    }
    await setTimeout(100);
  } while (Date.now() < deadline);
  throw new Error("PASSED UNEXPECTEDLY: if the bug is fixed, make this an ordinary test");
}

/** Passes only if `setUp` succeeds, and the check that it gives then fails. */
export function openBug(
  id: string,
  right: string,
  setUp: (t: TestContext) => Promise<Check>,
): void {
  test(`${id}, expected to fail: ${right}`, async (t) => {
    const check = await setUp(t);
    await setTimeout(SETTLE_MS);
    t.diagnostic((await failureOf(check)).message);
  });
}
