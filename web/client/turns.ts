// Which nodes a request for a payment's outcome goes to, and for how long they hold it.
//
// The request is its own health check: a node that is behind refuses it at once. At most two copies
// are open, and holds grow with the time waited. crates/client/src/turns.rs has the same rule.

import { Refused } from "./errors.ts";

/** The first hold covers a slot and its votes. */
const HOLD_MS = { first: 3_000, most: 25_000 };
/** A node that has not answered this long after its hold may have gone silent. */
const GRACE_MS = 700;

export interface Turn<Node> {
  node: Node;
  ifBehind: "refuse" | "wait";
  /** Ends when this copy is no longer wanted. */
  signal: AbortSignal;
}

export type Reply<Node, T> = { node: Node } & ({ value: T } | { error: unknown });

export function holdAfter(waitedMs: number): number {
  // Those who were late together should not come back together.
  const grown = Math.min(2 * waitedMs, HOLD_MS.most) * (1 - Math.random() / 4);
  return Math.max(HOLD_MS.first, Math.ceil(grown));
}

/** The least time between two looks at a pending transaction, for a node that does not hold them. */
export function lookGap(waitedMs: number): number {
  return Math.min((waitedMs - HOLD_MS.first) / 2, HOLD_MS.most);
}

/** What `work` gives, or null after `ms`. */
async function within<T>(ms: number, work: Promise<T>): Promise<T | null> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const late = new Promise<null>((resolve) => {
    timer = setTimeout(resolve, ms, null);
  });
  return await Promise.race([work, late]).finally(() => clearTimeout(timer));
}

/**
 * Makes one try at `own`, and at some of the `others` if that is behind, down or silent. An error
 * ends the try only if it `settles` the request.
 */
export async function inTurn<Node, T>(
  [own, others]: [Node, Node[]],
  { waitedMs, holdMs }: { waitedMs: number; holdMs: number },
  ask: (turn: Turn<Node>) => Promise<T>,
  settles: (error: unknown) => boolean,
): Promise<Reply<Node, T>> {
  const over = new AbortController();
  const at = (node: Node, ifBehind: Turn<Node>["ifBehind"], signal = over.signal) =>
    ask({ node, ifBehind, signal }).then(
      (value): Reply<Node, T> => ({ node, value }),
      (error): Reply<Node, T> => ({ node, error }),
    );
  const counts = (reply: Reply<Node, T>) => "value" in reply || settles(reply.error);
  const isBehind = (reply: Reply<Node, T> | null) =>
    reply && "error" in reply && reply.error instanceof Refused && reply.error.code === "not_ready";

  const elsewhere = async (laggard: Node | null) => {
    // When most nodes are behind, asking them all would only add to their load.
    let refusalsLeft = waitedMs < HOLD_MS.first ? 2 : 1;
    const first = Math.floor(Math.random() * others.length);
    for (const node of [...others.slice(first), ...others.slice(0, first)]) {
      if (refusalsLeft === 0 || over.signal.aborted) break;
      const left = new AbortController();
      const signal = AbortSignal.any([over.signal, left.signal]);
      const reply = await within(holdMs + GRACE_MS, at(node, "refuse", signal));
      left.abort();
      if (reply && counts(reply)) return reply;
      if (isBehind(reply)) [laggard, refusalsLeft] = [laggard ?? node, refusalsLeft - 1];
    }
    return laggard === null || over.signal.aborted ? atOwn : at(laggard, "wait");
  };
  const atOwn = at(own, "refuse");
  try {
    const early = await within(holdMs + GRACE_MS, atOwn);
    if (early && counts(early)) return early;
    const found = elsewhere(isBehind(early) ? own : null);
    return await Promise.race([atOwn.then((reply) => (counts(reply) ? reply : found)), found]);
  } finally {
    over.abort();
  }
}
