// How long a sender waits at 2 s blocks when its node fails: `npm run bench`.
//
// Each trial has a network of its own. Payments start every 100 ms, from 2 s before the fault until
// 2 s after it, each from a client that has been using the failing node.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { Client, Key } from "../client/index.ts";
import { laggard } from "./laggard.ts";

const [SLOT_MS, GAP_MS, TRIALS] = [2_000, 100, 5];

// Each network is stopped if the process exits.
process.setMaxListeners(0);

async function longestWait(fault: string, trial: number): Promise<number> {
  const { net, api, follower, cut, stop } = await laggard("--block-time", `${SLOT_MS}ms`);
  const clients = Array.from({ length: (2 * SLOT_MS) / GAP_MS }, () => new Client([api, net.api]));
  await Promise.all(clients.map((client) => client.status()));
  // The trials spread the fault evenly over a slot.
  await setTimeout(SLOT_MS - (Date.now() % SLOT_MS) + (trial * SLOT_MS) / TRIALS);
  setTimeout(SLOT_MS).then(() => {
    if (fault === "cut off") cut();
    else if (fault !== "none") follower.kill(fault === "paused" ? "SIGSTOP" : "SIGKILL");
  });
  const waits = clients.map(async (client, index) => {
    await setTimeout(index * GAP_MS);
    const [began, to] = [performance.now(), Key.generate().address];
    await client.send(net.signer.sign({ type: "transfer", to, amount: "5" }));
    const waited = performance.now() - began;
    assert.equal((await client.account(to)).balance, "5");
    return waited;
  });
  return Math.max(...(await Promise.all(waits).finally(stop)));
}

for (const fault of ["none", "killed", "paused", "cut off"]) {
  const trials = Array.from({ length: TRIALS }, (_, trial) => longestWait(fault, trial));
  const seconds = (await Promise.all(trials)).map((ms) => (ms / 1000).toFixed(2));
  console.log(`${fault}: the longest waits were ${seconds.join(", ")} s`);
}
