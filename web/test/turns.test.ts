// Which nodes a payment asks, on mocks. The Rust client's tests have the same cases.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Refused, Unreachable } from "../client/errors.ts";
import { holdAfter, inTurn, type Turn } from "../client/turns.ts";

type Kind = "well" | "behind" | "down" | "silent";

/** The node that answered one try, and the requests that it took. */
async function tryAt(kinds: Kind[], waitedMs = 0): Promise<[number, number]> {
  let asked = 0;
  const ask = async ({ node, ifBehind }: Turn<number>) => {
    asked += 1;
    if (kinds[node] === "silent") await new Promise(() => {});
    if (kinds[node] === "down") throw new Unreachable("down");
    if (kinds[node] === "behind" && ifBehind === "refuse") {
      throw new Refused({ code: "not_ready", message: "behind" });
    }
  };
  const others = [...kinds.keys()].slice(1);
  const { node } = await inTurn([0, others], { waitedMs, holdMs: 0 }, ask, () => false);
  return [node, asked];
}

test("a payment leaves its node only for a better one", async () => {
  assert.deepEqual(await tryAt(["well", "well"]), [0, 1]);
  for (const own of ["behind", "down", "silent"] as const) {
    assert.deepEqual(await tryAt([own, "well"]), [1, 2]);
  }
  assert.deepEqual(await tryAt(["silent", "behind"]), [1, 3]);
  assert.deepEqual(await tryAt(["down", "down"]), [0, 2]);
  assert.equal((await tryAt(["down", "down", "down", "down", "well"]))[0], 4);
});

test("among laggards a payment stays, and asks ever less often", async () => {
  const perMinute: number[] = Array(10).fill(0);
  for (let waitedMs = 0; waitedMs < 600_000; waitedMs += holdAfter(waitedMs)) {
    const [node, asked] = await tryAt(Array(6).fill("behind"), waitedMs);
    const minute = Math.floor(waitedMs / 60_000);
    assert.equal(node, 0);
    perMinute[minute] = (perMinute[minute] ?? 0) + asked;
  }
  assert.ok(
    perMinute.every((asked, minute) => asked <= (minute === 0 ? 19 : 12)),
    `${perMinute}`,
  );
});
