// Whether what the page shows is current, and the banner for when it is not.
//
// Nothing here reads the device's date, which may be wrong.

import { useRef } from "preact/hooks";
import { OtherChain, type Status } from "../client/index.ts";
import { Finality } from "./finality.ts";
import { count, counted, duration } from "./format.ts";
import { type Chain, node, PULSE, SLOW, useAnythingOld, useLoad } from "./node.ts";
import { Notice, Text } from "./parts/basics.tsx";
import { RecentLoss } from "./parts/loss.tsx";

/** A block or two ahead of finality is the normal course of a round. */
const LAG_BLOCKS = 3;
const STALL = { slots: 5, ms: 5_000 };
/** A paused node keeps its connections open and says nothing. */
const SILENCE_MS = 6_000;

export interface Health {
  /** Null while the node has nothing to show. */
  chain: Chain | null;
  /** The latest that the node gave. */
  status?: Status;
  /** The highest final block that it has shown. */
  seenHeight?: number;
  trouble: "silent" | "replaced" | "rewritten" | "gone back" | "not ready" | "stalled" | null;
}

const isOfTimeline = ({ timeline }: { timeline: string }) =>
  timeline === (node.timeline ?? timeline);

export function useHealth(): Health {
  const rise = useRef({ height: -1, at: 0 });
  // Pages that have been drawn stay, so that a moment's trouble loses nothing that was typed.
  const known = useRef<(Pick<Chain, "genesis" | "terms"> & { at: number }) | null>(null);
  const finality = useRef(new Finality()).current;
  const load = async () => {
    try {
      const { at = -Infinity, terms: last } = known.current ?? {};
      const isDue = performance.now() - at >= SLOW() || (last && !isOfTimeline(last));
      const asked = isDue
        ? Promise.all([node.genesis(), node.chain(AbortSignal.timeout(SILENCE_MS))])
        : null;
      // A node that has no block yet refuses, and its status says why.
      asked?.catch(() => {});
      const status = await node.status(AbortSignal.timeout(SILENCE_MS));
      const [height, now] = [status.confirmed_height, performance.now()];
      if (height !== rise.current.height) rise.current = { height, at: now };
      if (status.confirmed && asked) {
        const [genesis, terms] = await asked;
        known.current = { genesis, terms, at: now };
      }
      const history = isOfTimeline(status) ? await finality.check(status) : "kept";
      if (history === "rewritten") return history;
      return { status, basis: known.current, stillMs: now - rise.current.at, history };
    } catch (error) {
      if (error instanceof OtherChain) return "replaced" as const;
      throw error;
    }
  };
  const { value, error } = useLoad(load, [], (found) =>
    typeof found === "string" ? null : PULSE.status(),
  );
  if (typeof value === "string") return { chain: null, trouble: value };
  if (!value) return { chain: null, trouble: error ? "silent" : null };
  const { status, basis, stillMs, history } = value;
  const stalled =
    status.reason !== null ||
    stillMs > Math.max(STALL.ms, STALL.slots * (basis?.terms.params.block_time_ms ?? 0));
  const ailment = !status.ready ? "not ready" : stalled ? "stalled" : null;
  const trouble = error ? "silent" : history === "gone back" ? history : ailment;
  const chain = basis && { genesis: basis.genesis, terms: basis.terms, status, moving: !trouble };
  return { chain, status, seenHeight: finality.seen?.height, trouble };
}

function Trouble({ status, seenHeight, trouble }: Health) {
  const old = useAnythingOld();
  switch (trouble) {
    case "silent":
      return (
        <Notice tone="bad">
          <strong>The node does not answer.</strong> What is shown may be old. Trying again…
        </Notice>
      );
    case "replaced":
      return (
        <Notice tone="bad">
          <strong>This address now serves another chain.</strong> Nothing that the page showed holds
          there. Reload it to see the new chain.
        </Notice>
      );
    case "rewritten":
      return (
        <Notice tone="bad">
          <strong>This node has replaced blocks that were final.</strong> What the page showed may
          be gone. Tell its operator, and reload the page to see what it has now.
        </Notice>
      );
    case "gone back":
      return (
        <Notice tone="bad">
          <strong>
            This node has gone back from final block {count(seenHeight ?? 0)} to{" "}
            {count(status?.final_height ?? 0)}.
          </strong>{" "}
          It may have been restored from a backup, and what is shown may be gone.
        </Notice>
      );
    case "not ready":
      return (
        <Notice tone="warn">
          {status?.confirmed ? (
            <>
              <strong>What is shown may be out of date.</strong> It is as of block{" "}
              {count(status.confirmed_height)}, and this node has not heard from enough producers
              for {duration(status.age_ms)}. It is cut off, or the chain has stopped.
            </>
          ) : (
            <>
              <strong>This node is not ready, so anything shown may be old:</strong>{" "}
              <Text>{status?.reason ?? ""}</Text>
            </>
          )}
        </Notice>
      );
    case "stalled":
      return (
        <Notice tone="warn">
          <strong>No new blocks.</strong> The node stands at block{" "}
          {count(status?.confirmed_height ?? 0)}.
        </Notice>
      );
    case null:
      return old ? (
        <Notice tone="warn">
          <strong>Some of this page could not be refreshed,</strong> and may be old or missing.
          Trying again…
        </Notice>
      ) : null;
  }
}

function Lag({ terms, status }: Chain) {
  const lag = status.confirmed_height - status.final_height;
  if (lag < LAG_BLOCKS) return null;
  return (
    <Notice tone="warn">
      <strong>Finality lags by {counted(lag, "block")}.</strong> Nothing after block{" "}
      {count(status.final_height)} is saved until {terms.final_quorum} of the{" "}
      {terms.producers.length} producers vote for it.
    </Notice>
  );
}

export function Banner(health: Health) {
  return (
    <div class="banners">
      <Trouble {...health} />
      {health.chain && <RecentLoss {...health.chain} />}
      {health.chain && health.trouble !== "silent" && <Lag {...health.chain} />}
    </div>
  );
}
