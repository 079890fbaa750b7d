// The node that served the page, and how pages keep what they show up to date.

import { createContext } from "preact";
import { useContext, useEffect, useState } from "preact/hooks";
import {
  Client,
  type Computations,
  type Genesis,
  messageOf,
  type Status,
} from "../client/index.ts";

const url = new URL(".", location.href).href;

/** Reads give up soon and may be stale, because the page says so and asks again. */
export const node = new Client(url, { patienceMs: 1_000, allowStale: true });
/** For what is in motion. Money and results are read from `node`, where they are final. */
export const confirmed = node.at("confirmed");
/** Sending sits out a restart of the node. */
export const sender = new Client(node, { patienceMs: 30_000 });

export interface Chain {
  genesis: Genesis;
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

export interface Loading<T> {
  /** The latest answer. It stays while later attempts fail. */
  value?: T;
  error?: string;
}

const RETRY_MS = 2_000;
export const LIVE = () => 1_000;
export const SLOW = () => 4_000;

/**
 * Loads again when `inputs` change, after a failure, and after the time that `again` gives for an
 * answer. One request is out at a time, and none while the tab is hidden.
 */
export function useLoad<T>(
  load: () => Promise<T>,
  inputs: (string | number | null | undefined)[],
  again: (value: T) => number | null = () => null,
): Loading<T> & { reload: () => void } {
  const [round, setRound] = useState(0);
  const subject = JSON.stringify(inputs);
  const [state, setState] = useState<Loading<T> & { subject?: string }>({});
  useEffect(() => {
    let [stopped, timer] = [false, 0];
    let last: Loading<T> = {};
    const attempt = async () => {
      let wait: number | null = RETRY_MS;
      if (!document.hidden || !("value" in last)) {
        try {
          const value = await load();
          [last, wait] = [{ value }, again(value)];
        } catch (error) {
          last = { ...last, error: messageOf(error) };
        }
      }
      if (stopped) return;
      setState({ ...last, subject });
      if (wait !== null) timer = window.setTimeout(attempt, wait);
    };
    attempt();
    return () => {
      stopped = true;
      clearTimeout(timer);
    };
  }, [subject, round]);
  return { ...(state.subject === subject && state), reload: () => setRound((past) => past + 1) };
}

/** Hundreds of computations make a large reply, and each of them steps seldom. */
export function useComputations(): Loading<Computations> {
  const again = ({ computations }: Computations) => (computations.length > 50 ? SLOW() : LIVE());
  return useLoad(() => confirmed.computations(), [], again);
}
