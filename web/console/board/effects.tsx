// What a proposal would do to the chain as it is now, which its own words do not say.

import { useRef, useState } from "preact/hooks";
import type { Proposal } from "../../client/board.ts";
import { timesDoneBefore } from "../../client/fates.ts";
import { type Board, costOf, memberAddress } from "../../client/index.ts";
import { stopwatch } from "../../client/stopwatch.ts";
import { CURRENCY, coins, count, counted, moment, period } from "../format.ts";
import { confirmed, type Loading, SLOW, useChain, useLoad } from "../node.ts";
import { Fact, Loaded, Notice, Text } from "../parts/basics.tsx";

/** An effect can take thousands of requests. One that took longer is read again only for an approval. */
const QUICK_MS = 1_000;

interface Effect {
  name: string;
  text: string;
  isWarning?: boolean;
}

/** The figure that matters most. It is false if the proposal's own words have that. */
async function figureOf(
  board: Board,
  proposal: Proposal,
  decimals: number,
): Promise<Effect | false> {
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
  const moved = (there: bigint) => {
    const most = BigInt(("most" in order ? order.most : null) ?? there);
    return total(most < there ? most : there);
  };
  if (order.type === "empty_sponsor")
    return moved(BigInt((await confirmed.account(memberAddress(guardian, 0))).balance));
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
  return moved(sum);
}

/** What the proposal would do a second time, or undo. */
async function warningOf(board: Board, proposal: Proposal): Promise<Effect | false> {
  const warning = (name: string, text: string) => ({ name, text, isWarning: true });
  const like = await board.likeList(proposal);
  if (like) {
    const state = like.isPaid ? "was paid" : "is being paid";
    return warning(
      "This pays AGAIN",
      `the list “${like.id}” has the same count and totals, and ${state}`,
    );
  }
  if (proposal.part !== "register") return false;
  if ("Import" in proposal.action && (await board.unfinishedImport()))
    return warning("This replaces an import", "the one that is approved will not be finished");
  const times = await timesDoneBefore(board, proposal.id);
  const before = `the very same terms have been carried out ${counted(times, "time")} before`;
  return times > 0 && warning("This is done AGAIN", before);
}

async function effectsOf(board: Board, proposal: Proposal, decimals: number): Promise<Effect[]> {
  const [record, ...others] = await Promise.all([
    board.recordDate(proposal),
    figureOf(board, proposal, decimals),
    warningOf(board, proposal),
  ]);
  const date = !!record && {
    name: "Record date",
    text: `${moment(record.time_ms)}, when ${count(record.members)} members had ${count(record.total_shares)} shares`,
  };
  return [date, ...others].filter((it) => it !== false);
}

const inQuotes = ({ name, text }: Effect) => `“${name}: ${text}”`;
const without = (all: Effect[], others: Effect[]) =>
  all.filter((it) => !others.some((other) => inQuotes(other) === inQuotes(it)));

export interface Effects extends Loading<{ all: Effect[] }> {
  /** Reads them again, and says whether they are still what the officer has been shown. */
  isAsShown: () => Promise<boolean>;
  /** What that has last found changed: what has gone, and what has come. */
  change: [Effect[], Effect[]] | null;
}

export function useEffects(board: Board, proposal: Proposal): Effects {
  const { decimals } = useChain().genesis.params;
  const load = async () => {
    const tookMs = stopwatch();
    const all = await effectsOf(board, proposal, decimals);
    return { all, isQuick: tookMs() < QUICK_MS };
  };
  const { reload, ...loading } = useLoad(load, [proposal.id], (it) => (it.isQuick ? SLOW() : null));
  // A figure that changes by itself is easily missed, so the first one counts until a change is pointed out.
  const shown = useRef<Effect[] | undefined>(undefined);
  shown.current ??= loading.value?.all;
  const [change, setChange] = useState<Effects["change"]>(null);
  const isAsShown = async () => {
    const [before, { all }] = [shown.current ?? [], await load()];
    const [gone, come] = [without(before, all), without(all, before)];
    if (gone.length + come.length === 0) return true;
    shown.current = all;
    setChange([gone, come]);
    reload();
    return false;
  };
  return { ...loading, isAsShown, change };
}

export function EffectFacts({ effects }: { effects: Effects }) {
  const fact = ({ name, text }: Effect) => (
    <Fact key={name} name={name}>
      {text}
    </Fact>
  );
  return <Loaded from={effects}>{({ all }) => all.filter((it) => !it.isWarning).map(fact)}</Loaded>;
}

export function EffectWarning({ effects }: { effects: Effects }) {
  const warning = effects.value?.all.find((it) => it.isWarning);
  return warning ? (
    <Notice tone="warn">
      <strong>{warning.name}:</strong> <Text>{warning.text}</Text>.
    </Notice>
  ) : null;
}

export function ChangedEffect({ effects: { change } }: { effects: Effects }) {
  if (!change) return null;
  const [before, now] = change.map((it) => it.map(inQuotes).join(" and ") || "nothing on this");
  return (
    <Notice tone="warn">
      What this would do has changed since the page was opened.{" "}
      <Text>{`It said ${before}, and now says ${now}.`}</Text> You have to approve that with a press
      of its own.
    </Notice>
  );
}
