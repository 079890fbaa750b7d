// Times `send` for members who each have a client of their own. After `npm run compile`:
// `scenarios/lossy-sender BINARY 60 0.5 node web/dist/test/senders.bench.js SENDERS SECONDS`

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { setTimeout } from "node:timers/promises";
import { Client, Key } from "../client/index.ts";

/** A sender rests for up to this long, so that transactions come at any time of a slot. */
const LONGEST_REST_MS = 600;

const { MARROWGATE_API: api = "", MARROWGATE_KEY: keyFile = "" } = process.env;
const [senders = 1, seconds = 10] = process.argv.slice(2).map(Number);
const signer = await new Client(api).signer(Key.fromFile(await readFile(keyFile, "utf8")));
const to = Key.generate().address;

async function waits(): Promise<number[]> {
  const [client, end, waits] = [
    new Client(api),
    performance.now() + 1_000 * seconds,
    [] as number[],
  ];
  while (performance.now() < end) {
    await setTimeout(Math.random() * LONGEST_REST_MS);
    const transfer = signer.sign({ type: "transfer", to, amount: "1" });
    const sent = performance.now();
    const info = await client.send(transfer);
    waits.push(Math.round(performance.now() - sent));
    assert.deepEqual([info.status, info.final], ["succeeded", true]);
  }
  // The first has to connect, and to fetch the genesis.
  return waits.slice(1);
}

const all = (await Promise.all(Array.from({ length: senders }, waits)))
  .flat()
  .sort((a, b) => a - b);
const [p50, p90, p99] = [50, 90, 99].map((it) => all[Math.floor((all.length * it) / 100)]);
console.log(`${all.length} sent: p50 ${p50}, p90 ${p90}, p99 ${p99} ms`);
