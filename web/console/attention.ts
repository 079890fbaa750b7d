// How long nothing has happened on this page.
//
// A whole cooperative may leave its first page open at one gateway. So a page that rests asks ever more
// seldom, and catches up as soon as its member touches it or their balance changes.

import { COOPERATIVE } from "./format.ts";

const stirs = new EventTarget();
let stirred = performance.now();

export function stir(): void {
  stirred = performance.now();
  stirs.dispatchEvent(new Event("stir"));
}

for (const event of ["pointerdown", "keydown", "hashchange", "visibilitychange"])
  addEventListener(event, stir, { capture: true });

/** Gives the function that stops listening. */
export function onStir(act: () => void): () => void {
  stirs.addEventListener("stir", act);
  return () => stirs.removeEventListener("stir", act);
}

/** At a gateway, a pause that grows from `leastMs` to `mostMs` in the page's first two minutes of rest. */
export function relaxing(leastMs: number, mostMs: number): () => number {
  const grown = () => (mostMs * (performance.now() - stirred)) / 120_000;
  return () => (COOPERATIVE ? Math.min(Math.max(leastMs, grown()), mostMs) : leastMs);
}
