// The nodes of one chain, and what the client has learnt from them: which to ask first, and the
// highest heights that any has shown.
//
// Those heights hold only within one timeline. The client follows the timeline of the last node that was
// current, and takes nothing from a stale node of another.

import type { Hex, Level } from "./api.ts";
import { Endpoint, type Question, type Standing } from "./endpoint.ts";
import { BadValue, OtherChain } from "./errors.ts";
import { Passes } from "./pass.ts";

/** A node's health never waits for anything, so a later answer counts as none. */
const HEALTH_MS = 500;
/** A node hears from a majority several times a second. Past this, another may know more. */
const LAGGING_MS = 1_250;

export class Nodes {
  readonly heights: Record<Level, number> = { confirmed: 0, final: 0 };
  readonly passes = new Passes();
  readonly #all: Endpoint[];
  readonly #born = performance.now();
  readonly #checks = new Map<Endpoint, Promise<number | null>>();
  #first = 0;
  #timeline: string | null = null;
  /** Whether a node on that timeline was current. */
  #wasCurrent = false;
  #chain: Hex | undefined;

  constructor(urls: string | readonly string[]) {
    // A comma inside a URL's key does not split it.
    const list = typeof urls === "string" ? urls.split(/,\s*(?=https?:)/i) : urls;
    if (list.length === 0) throw new BadValue("give the URL of at least one node");
    this.#all = list.map((url) => new Endpoint(url, this.passes));
  }

  /** The order in which to ask them. */
  get order(): Endpoint[] {
    return [...this.#all.slice(this.#first), ...this.#all.slice(0, this.#first)];
  }

  prefer(node: Endpoint): void {
    this.#first = this.#all.indexOf(node);
  }

  /**
   * What a node must have before it answers: every block that this client has seen and, unless
   * stale answers will do, all that was final when the client was made.
   */
  demands(allowStale: boolean): Question["query"] {
    const heights = { min_height: this.heights.confirmed, min_final_height: this.heights.final };
    const max_age_ms = Math.ceil(performance.now() - this.#born);
    return allowStale ? heights : { ...heights, max_age_ms };
  }

  get timeline(): string | null {
    return this.#timeline;
  }

  /** Takes note of a reply's headers, and says whether it counts. It throws if they are another chain's. */
  hear(node: Endpoint, { chain, timeline, isCurrent, confirmed, final, ageMs }: Standing): boolean {
    this.#chain ??= chain;
    if (chain !== this.#chain) throw new OtherChain(node.origin, chain, this.#chain);
    if (timeline && timeline !== this.#timeline) {
      if (this.#timeline || !(this.#wasCurrent || timeline === "first")) {
        if (this.#wasCurrent && !isCurrent) return false;
        [this.heights.confirmed, this.heights.final, this.#wasCurrent] = [0, 0, false];
      }
      this.#timeline = timeline;
    }
    this.#wasCurrent ||= isCurrent;
    this.reach("confirmed", confirmed);
    this.reach("final", final);
    if (ageMs > LAGGING_MS && node === this.order[0]) this.#seekFresher(node);
    return true;
  }

  reach(level: Level, height: number): void {
    this.heights[level] = Math.max(this.heights[level], height);
  }

  /** How old a healthy node's knowledge is, or null. Requests that ask together share one check. */
  check(node: Endpoint): Promise<number | null> {
    const shared = this.#checks.get(node);
    if (shared) return shared;
    const check = node
      .ask<{ age_ms: number }>({
        path: "/v1/health",
        // A stall of finality is no reason to leave a node.
        query: { at: "confirmed" },
        signal: new AbortController().signal,
        silenceMs: HEALTH_MS,
        onStanding: (standing) => this.hear(node, standing),
      })
      .then(
        ({ age_ms }) => age_ms,
        () => null,
      )
      .finally(() => this.#checks.delete(node));
    this.#checks.set(node, check);
    return check;
  }

  /** A node that is cut off goes on answering for a few slots before it says so. */
  #seekFresher(lagging: Endpoint): void {
    for (const other of this.order.slice(1)) {
      this.check(other).then((ageMs) => {
        if (ageMs !== null && ageMs <= LAGGING_MS && lagging === this.order[0]) this.prefer(other);
      });
    }
  }
}
