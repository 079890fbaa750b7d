// What a proposal would do to the chain as it is now, which its own words do not say.

import { useRef, useState } from "preact/hooks";
import type { Proposal } from "../../client/board.ts";
import { type Board, costOf, memberAddress } from "../../client/index.ts";
import { stopwatch } from "../../client/stopwatch.ts";
import { CURRENCY, coins, count, period } from "../format.ts";
import { confirmed, type Loading, SLOW, useChain, useLoad } from "../node.ts";
import { Fact, Loaded, Notice } from "../parts/basics.tsx";

/** An effect can take thousands of requests. One that took longer is read again only for an approval. */
const QUICK_MS = 1_000;

/** False if the proposal's own words say it all. */
type Effect = { name: string; text: string } | false;

async function effectOf(board: Board, proposal: Proposal, decimals: number): Promise<Effect> {
  const total = (amount: bigint | string) => ({
    name: "In all",
    text: `${coins(amount, decimals)} ${CURRENCY}`,
  });
  const { part, action } = proposal;
  if (part === "fund" && action.order.kind === "Grant") {
    const record = await board.recordDate(proposal);
    return !!record && total(costOf(action.order, record.members));
  }
  if (part === "register" && ("Import" in action || "Batch" in action || "Amend" in action)) {
    const [review, now] = await Promise.all([
      board.review(action),
      board.treasury.summary("confirmed"),
    ]);
    let [members, shares] = [Number(now.members), BigInt(now.total_shares)];
    for (const { before, after } of review?.rows ?? []) {
      members += Number(!!after) - Number(!!before);
      shares += BigInt(after?.shares ?? 0) - BigInt(before?.shares ?? 0);
    }
    const text = `has ${count(members)} members with ${count(shares)} shares`;
    return !!review && { name: "The register then", text };
  }
  if (part !== "accounts") return false;
  const { guardian, order } = action;
  if (order.type === "empty_sponsor")
    return total((await confirmed.account(memberAddress(guardian, 0))).balance);
  if (order.type === "replace_keys") {
    const { keys, delay_ms } = await confirmed.accountKeys(memberAddress(guardian, order.member));
    const text = keys.length
      ? `${period(delay_ms)} after the last approval`
      : "at once, since the account has no key";
    return { name: "Takes effect", text };
  }
  if (order.type !== "take_back") return false;
  let sum = 0n;
  for (const number of new Set(order.members)) {
    const account = memberAddress(guardian, number);
    const [{ keys }, { balance }] = await Promise.all([
      confirmed.accountKeys(account),
      confirmed.account(account),
    ]);
    if (keys.length === 0) sum += BigInt(balance);
  }
  return total(sum);
}

export interface Effects extends Loading<{ effect: Effect }> {
  /** Reads it again, and says whether it is still what the officer has been shown. */
  isAsShown: () => Promise<boolean>;
  /** What that has last found changed. */
  change: [Effect, Effect] | null;
}

export function useEffects(board: Board, proposal: Proposal): Effects {
  const { decimals } = useChain().genesis.params;
  const load = async () => {
    const tookMs = stopwatch();
    const effect = await effectOf(board, proposal, decimals);
    return { effect, isQuick: tookMs() < QUICK_MS };
  };
  const { reload, ...loading } = useLoad(load, [proposal.id], (it) => (it.isQuick ? SLOW() : null));
  // A figure that changes by itself is easily missed, so the first one counts until a change is pointed out.
  const shown = useRef<Effect>(false);
  shown.current ||= loading.value?.effect ?? false;
  const [change, setChange] = useState<Effects["change"]>(null);
  const isAsShown = async () => {
    const before = shown.current;
    if (!before) return true;
    const { effect } = await load();
    if (JSON.stringify(before) === JSON.stringify(effect)) return true;
    shown.current = effect;
    setChange([before, effect]);
    reload();
    return false;
  };
  return { ...loading, isAsShown, change };
}

export function EffectFact({ effects }: { effects: Effects }) {
  return (
    <Loaded from={effects}>
      {({ effect }) => effect && <Fact name={effect.name}>{effect.text}</Fact>}
    </Loaded>
  );
}

export function ChangedEffect({ effects: { change } }: { effects: Effects }) {
  if (!change) return null;
  const [before, now] = change.map((it) => (it ? `“${it.name}: ${it.text}”` : "nothing on this"));
  return (
    <Notice tone="warn">
      What this would do has changed since the page was opened. It said {before}, and now says {now}
      . You have to approve the new figure with a press of its own.
    </Notice>
  );
}
