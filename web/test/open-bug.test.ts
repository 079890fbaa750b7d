// What counts as showing an open bug.

import assert from "node:assert/strict";
import { test } from "node:test";
import { failureOf } from "./open-bug.ts";

test("a failed assertion shows the bug, even if the check held at first", async () => {
  let tries = 0;
  const { message } = await failureOf(async () => assert.ok(++tries < 2, "wrong"));
  assert.equal(message, "wrong");
});

test("a check that holds shows no bug", async () => {
  const holds = async () => {};
  await assert.rejects(failureOf(holds, 0), /PASSED UNEXPECTEDLY/);
});

test("a check that breaks shows no bug", async () => {
  const breaks = () => Promise.reject(new Error("the page has closed"));
  await assert.rejects(failureOf(breaks), /the page has closed/);
});
