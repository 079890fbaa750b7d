// Whether the node still has the final blocks that this page has seen. One that was restored from a
// backup, with `--trust-disk`, may not.

import { type BlockSummary, Refused, type Status } from "../client/index.ts";
import { node } from "./node.ts";

/** Nodes behind one address may be this far apart. */
const SPREAD_BLOCKS = 3;
/** A node cannot be restored between two looks that are closer than this. */
const GAP_MS = 3_000;

export class Finality {
  /** The highest final block so far. */
  seen: BlockSummary | null = null;
  #looked = 0;
  #inDoubt = false;

  async check({ ready, final }: Status): Promise<"kept" | "gone back" | "rewritten"> {
    const [seen, now] = [this.seen, performance.now()];
    this.#inDoubt ||= now - this.#looked > GAP_MS || !ready;
    this.#looked = now;
    if (!final) return "kept";
    if (seen && final.height < seen.height) {
      const isFar = seen.height - final.height > SPREAD_BLOCKS;
      this.#inDoubt = true;
      return isFar && ready ? "gone back" : "kept";
    }
    if (seen && this.#inDoubt && !(await isKept(seen, final))) return "rewritten";
    [this.seen, this.#inDoubt] = [final, false];
    return "kept";
  }
}

async function isKept(seen: BlockSummary, final: BlockSummary): Promise<boolean> {
  try {
    return (
      (final.height === seen.height ? final : await node.block(seen.height)).hash === seen.hash
    );
  } catch (error) {
    // It has deleted that block, or cannot serve it. Nothing is known against it.
    if (error instanceof Refused) return true;
    throw error;
  }
}
