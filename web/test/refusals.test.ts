// The cases that the Rust client is held to as well: when a submission counts as refused, and whom to
// ask after a read has failed.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import * as mg from "../client/index.ts";
import { gateway } from "./proxies.ts";

interface Case {
  /** The last repeats. One with no code is a proxy's. */
  answers: { status: number; code?: string }[];
  left_in_time?: boolean;
  outcome: string;
}

async function table<T>(name: string): Promise<T[]> {
  const file = new URL(`../../../crates/client/tests/${name}.json`, import.meta.url);
  return JSON.parse(await readFile(file, "utf8"));
}

test("each failure gets the remedy that both clients agree on", async (t) => {
  type Row = Case["answers"][number] & { remedy: string };
  const isAnswered = (...urls: string[]) =>
    new mg.Client(urls.join(",")).status().then(Boolean, () => false);
  for (const { status, code, remedy } of await table<Row>("remedies")) {
    const failing = (failures: number) => {
      let tries = 0;
      return gateway(t, async ({ url }) => {
        if (!url?.startsWith("/v1/status") || tries++ >= failures)
          return Response.json({ height: 1 });
        return code
          ? Response.json({ code, message: "no" }, { status })
          : new Response("<html>", { status });
      });
    };
    let found = "none";
    if (await isAnswered(await failing(1))) found = "again";
    else if (await isAnswered(await failing(Infinity), await failing(0))) found = "elsewhere";
    assert.equal(found, remedy, `${status} ${code}`);
  }
});

test("each run of answers gives the outcome that both clients agree on", async (t) => {
  const signer = new mg.Signer("00".repeat(16), mg.Key.generate());
  for (const { answers, left_in_time, outcome } of await table<Case>("refusals")) {
    const transaction = signer.sign({ type: "cancel", nonce: 1 }, left_in_time ? 2 ** 50 : 1);
    let tries = 0;
    const url = await gateway(t, async ({ method }) => {
      if (method !== "POST") return new Response("<html>", { status: 404 });
      const { status, ...problem } =
        answers[Math.min(tries++, answers.length - 1)] ?? assert.fail();
      if (problem.code) return Response.json({ ...problem, message: "no" }, { status });
      const taken = { transactions: [{ id: mg.transactionId(transaction) }] };
      const headers = { location: "/v1/transactions" };
      return status === 200 ? Response.json(taken) : new Response("<html>", { status, headers });
    });
    const client = new mg.Client(url, { patienceMs: answers.length > 1 ? 60_000 : 0 });
    const found = await client.submit(transaction).then(
      () => "taken",
      (error) => (error instanceof mg.OutcomeUnknown ? "perhaps taken" : "not taken"),
    );
    assert.equal(found, outcome, JSON.stringify(answers));
  }
});

test("a wait ends if the node's history may begin after the transaction", async (t) => {
  const url = await gateway(t, async (request) =>
    request.url?.startsWith("/v1/status")
      ? Response.json({ first_height: 200 })
      : Response.json({ code: "not_found", message: "no" }, { status: 404 }),
  );
  const signal = AbortSignal.timeout(30_000);
  const waiting = new mg.Client(url, { patienceMs: 0 }).wait("00".repeat(32), { signal });
  await assert.rejects(waiting, { name: "OutcomeUnknown", message: /before block 200/ });
});
