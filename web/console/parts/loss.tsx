// Saying that a restart of the chain has declared a loss of final blocks.

import type { ChainInfo } from "../../client/index.ts";
import { count } from "../format.ts";
import { type Chain, useChain } from "../node.ts";
import { Notice } from "./basics.tsx";

/** Every page says so for about this long. */
const NEWS_MS = 7 * 24 * 3_600_000;

/** The block from which the last such restart went on. */
function baseOfLoss({ changes }: ChainInfo): number | null {
  const first = changes.findLast((it) => it.declares_loss)?.first_height;
  return first ? first - 1 : null;
}

export function RecentLoss({ terms, status }: Chain) {
  const base = baseOfLoss(terms);
  if (base === null || (status.confirmed_height - base) * terms.params.block_time_ms > NEWS_MS)
    return null;
  return (
    <Notice tone="warn">
      <strong>
        The chain was restarted from block {count(base)}, and may have lost later blocks.
      </strong>{" "}
      Payments and votes from just before that may be gone, even if they were final. This page shows
      what the chain has now.
    </Notice>
  );
}

/** A sentence for a page that finds nothing. */
export function PerhapsLost() {
  const base = baseOfLoss(useChain().terms);
  if (base === null) return null;
  return ` It may also have been lost when the chain was restarted from block ${count(base)}.`;
}
