// Whether the node still has the final blocks that this page has seen on one timeline. A chain of old rules
// can go back without beginning another.

import { type BlockSummary, Refused, type Status } from "../client/index.ts";
import { node, PULSE } from "./node.ts";

/** Nodes behind one address may be this far apart. */
const SPREAD_BLOCKS = 3;
/** A node cannot be restored while a look is no later than this. */
const GAP_MS = 2_000;

export class Finality {
  /** The highest final block so far. */
  seen: BlockSummary | null = null;
  #timeline: string | undefined;
  #looked = 0;
  #inDoubt = false;

  async check({ ready, final, timeline }: Status): Promise<"kept" | "gone back" | "rewritten"> {
    if (timeline !== this.#timeline) [this.seen, this.#timeline] = [null, timeline];
    const [seen, now] = [this.seen, performance.now()];
    this.#inDoubt ||= now - this.#looked > PULSE.status() + GAP_MS || !ready;
    this.#looked = now;
    if (!final) return "kept";
    if (seen && final.height < seen.height) {
      const isFar = seen.height - final.height > SPREAD_BLOCKS;
      this.#inDoubt = true;
      return isFar && ready ? "gone back" : "kept";
    }
    const isThere = !(seen && this.#inDoubt) || (await isKept(seen, final));
    if (isThere === false) return "rewritten";
    if (isThere) [this.seen, this.#inDoubt] = [final, false];
    return "kept";
  }
}

/** Null if the node cannot say just now. */
async function isKept(seen: BlockSummary, final: BlockSummary): Promise<boolean | null> {
  try {
    return (
      (final.height === seen.height ? final : await node.block(seen.height)).hash === seen.hash
    );
  } catch (error) {
    if (!(error instanceof Refused)) throw error;
    // Otherwise it has deleted that block, or may not show it. Nothing is known against it.
    return ["not_ready", "busy", "internal"].includes(error.code) ? null : true;
  }
}
