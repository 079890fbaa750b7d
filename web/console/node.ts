// The node that served the page, and how pages keep what they show up to date.

import { createContext } from "preact";
import { useContext, useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import {
  type ChainInfo,
  Client,
  type Computations,
  type Genesis,
  Refused,
  type Status,
} from "../client/index.ts";
import { relaxing } from "./attention.ts";
import { type Loading, refresh } from "./refresh.ts";
import { useWatched, Watched } from "./storage.ts";

const url = new URL(".", location.href).href;

/** Reads give up soon and may be stale, because the page says so and asks again. */
export const reader = () => new Client(url, { patienceMs: 1_000, allowStale: true });
export const node = reader();
/** For what is in motion. Money and results are read from `node`, where they are final. */
export const confirmed = node.at("confirmed");
/** Sending sits out a restart of the node. */
export const sender = new Client(node, { patienceMs: 30_000 });

/** The reply, or "forgotten" if the node does not keep what was asked for. */
export async function unlessForgotten<T>(reply: Promise<T>): Promise<T | "forgotten"> {
  try {
    return await reply;
  } catch (error) {
    if (error instanceof Refused && error.code === "history_unavailable") return "forgotten";
    throw error;
  }
}

export interface Chain {
  genesis: Genesis;
  /** The producers and parameters of today. */
  terms: ChainInfo;
  status: Status;
  /** The node is current and blocks are coming. Otherwise no rate or time left means anything. */
  moving: boolean;
}

export const ChainContext = createContext<Chain | null>(null);

export function useChain(): Chain {
  const chain = useContext(ChainContext);
  if (!chain) throw new Error("pages are drawn only once the chain is known");
  return chain;
}

export type { Loading };

export const LIVE = () => 1_000;
export const SLOW = relaxing(4_000, 60_000);
/** For the node's status and the member's balance, which show that anything else may have changed. */
export const PULSE = { status: relaxing(1_000, 10_000), balance: relaxing(4_000, 10_000) };
/** For what cannot change once it is there. */
export const SETTLED = () => null;

/** How many of the page's loads are old. The banner shows that, so no page can leave it out. */
const oldLoads = new Watched(0);

export function useAnythingOld(): boolean {
  return useWatched(oldLoads) > 0;
}

/** Keeps an answer up to date, as `refresh` does, and begins anew when `inputs` change. */
export function useLoad<T>(
  load: () => Promise<T>,
  inputs: (string | number | null | undefined)[],
  again: (value: T) => number | null,
): Loading<T> & { reload: () => void } {
  const [round, setRound] = useState(0);
  const subject = JSON.stringify(inputs);
  const [state, setState] = useState<Loading<T> & { subject?: string }>({});
  useEffect(
    () => refresh(load, again, (latest) => setState({ ...latest, subject })),
    [subject, round],
  );
  const current: Loading<T> = state.subject === subject ? state : {};
  // Before the page is painted, so that no old answer is seen without the banner.
  useLayoutEffect(() => {
    if (!current.old) return undefined;
    oldLoads.value += 1;
    return () => {
      oldLoads.value -= 1;
    };
  }, [current.old]);
  return { ...current, reload: () => setRound((past) => past + 1) };
}

/** Calls `act` whenever `count` has changed since the part was last drawn. */
export function useOnChange(count: number | string | undefined, act: () => void): void {
  const last = useRef(count);
  useEffect(() => {
    if (last.current !== count) act();
    last.current = count;
  }, [count]);
}

/** Hundreds of computations make a large reply, and each of them steps seldom. */
export function useComputations(): Loading<Computations> {
  const again = ({ computations }: Computations) => (computations.length > 50 ? SLOW() : LIVE());
  return useLoad(() => confirmed.computations(), [], again);
}
