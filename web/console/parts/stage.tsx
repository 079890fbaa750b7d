// Whether a ballot takes votes. Its deadline goes by the chain's time, not this device's.

import type { Ballot, Treasury } from "../../client/index.ts";
import { LIVE, node, SLOW, useLoad } from "../node.ts";
import { Badge } from "./basics.tsx";

export interface Timing {
  open: boolean;
  /** As halts have moved it. */
  deadline: string | null;
}

/** Undefined until it is known. */
export function useTiming(treasury: Treasury, ballot: Ballot): Timing | undefined {
  const { id, closed, question } = ballot;
  const load = async () => {
    if (question.closes_ms === null) return { deadline: null, leftMs: Number.POSITIVE_INFINITY };
    // The time comes first. The block that ends a halt moves both, and may arrive between the two.
    const now = (await node.status()).final?.time ?? 0;
    const deadline = await treasury.deadline(id);
    return { deadline, leftMs: Number(deadline) - now };
  };
  const { value } = useLoad(load, [id], ({ deadline, leftMs }) => {
    if (deadline === null || leftMs < 0) return null;
    return leftMs < 2 * SLOW() ? LIVE() : SLOW();
  });
  return value && { open: !closed && value.leftMs >= 0, deadline: value.deadline };
}

export function Stage({ treasury, ballot }: { treasury: Treasury; ballot: Ballot }) {
  const timing = useTiming(treasury, ballot);
  if (ballot.tally) return <Badge tone="plain">tallied</Badge>;
  if (!timing) return null;
  return timing.open ? <Badge tone="good">open</Badge> : <Badge tone="plain">closed</Badge>;
}
