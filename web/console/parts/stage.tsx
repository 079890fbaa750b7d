// Whether a ballot takes votes. Its deadline goes by the chain's time, not this device's.

import type { Ballot, Treasury } from "../../client/index.ts";
import { LIVE, node, SETTLED, SLOW, useLoad } from "../node.ts";
import { Badge } from "./basics.tsx";

export interface Timing {
  open: boolean;
  /** As halts have moved it. */
  deadline: string | null;
}

export interface ShownBallot extends Ballot {
  isOpeningFinal: boolean;
  isClosingFinal: boolean;
}

/**
 * Votes run on the confirmed state, so that says whether a ballot exists and takes them. A result is
 * shown only once it is final.
 */
export function asShown<T extends Ballot>(
  confirmed: T,
  final: T | null | undefined,
): T & ShownBallot {
  return {
    ...confirmed,
    tally: final?.tally ?? null,
    isOpeningFinal: !!final,
    isClosingFinal: !confirmed.closed || final?.closed === true,
  };
}

const NO_DEADLINE = { deadline: null, leftMs: Number.POSITIVE_INFINITY, isSettled: true };

/** Undefined until it is known. */
export function useTiming(treasury: Treasury, ballot: Ballot): Timing | undefined {
  const { id, closed, question } = ballot;
  const load = async () => {
    if (question.closes_ms === null) return NO_DEADLINE;
    // The time comes first. The block that ends a halt moves both, and may arrive between the two.
    const { confirmed, final } = await node.status();
    // Votes run on the confirmed state, but a fork can move its deadline.
    const deadline = await treasury.deadline(id, "confirmed");
    const leftMs = Number(deadline) - (confirmed?.time ?? 0);
    return { deadline, leftMs, isSettled: (final?.time ?? 0) > Number(deadline) };
  };
  const { value } = useLoad(load, [id], ({ leftMs, isSettled }) => {
    if (isSettled) return null;
    return leftMs < 2 * SLOW() ? LIVE() : SLOW();
  });
  return value && { open: !closed && value.leftMs >= 0, deadline: value.deadline };
}

export function Stage({ treasury, ballot }: { treasury: Treasury; ballot: ShownBallot }) {
  const timing = useTiming(treasury, ballot);
  const ask = async () =>
    ballot.closed &&
    !ballot.tally &&
    (
      await treasury.ballotBox.view<{ withdrawn: boolean }>(
        "details",
        { id: ballot.id },
        "confirmed",
      )
    ).withdrawn;
  const isWithdrawn = useLoad(
    ask,
    [ballot.id, `${ballot.closed} ${ballot.isClosingFinal}`],
    SETTLED,
  ).value;
  if (ballot.tally) return <Badge tone="plain">tallied</Badge>;
  if (!timing || isWithdrawn === undefined) return null;
  const doubt = ballot.isOpeningFinal && ballot.isClosingFinal ? "" : ", not final";
  const [tone, word] = timing.open
    ? (["good", "open"] as const)
    : (["plain", isWithdrawn ? "withdrawn" : "closed"] as const);
  return <Badge tone={tone}>{word + doubt}</Badge>;
}
