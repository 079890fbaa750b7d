// Keeping one answer up to date, and knowing when it is not.
//
// An answer is as old as the start of its load, which may have read any part of it then. One that
// says that something is missing is never the last.

import { BadValue, messageOf, Refused } from "../client/index.ts";
import { stopwatch } from "../client/stopwatch.ts";
import { onStir } from "./attention.ts";

const RETRY_MS = 2_000;
/** An answer is old if it took this long, or if its successor is this much overdue. */
const LATE_MS = 3_000;
/** How often an answer's age is looked at. One long timer would stand still while the device sleeps. */
const LOOK_MS = 250;
/** How soon something that is missing is asked for again, where the page names no time. */
const MISSING_MS = 4_000;
/** A load that has taken this long is made again beside the first, and then ever more seldom. */
const LOST_MS = { first: 4_000, most: 32_000 };

export interface Loading<T> {
  /** The latest answer. It stays while later attempts fail. */
  value?: T;
  error?: string;
  /** The node's present answer is missing, so whatever is shown in its place may be out of date. */
  old?: boolean;
}

/** Whether an error is the answer, which asking again will hardly change. */
const isAnswer = (error: unknown) =>
  error instanceof BadValue ||
  (error instanceof Refused && !["busy", "not_ready", "internal"].includes(error.code));

/**
 * Loads now, after a failure, and after the time that `again` gives for an answer, though not again
 * while the tab is hidden. `again` gives null for an answer that cannot change. Gives the function that ends it.
 */
export function refresh<T>(
  load: () => Promise<T>,
  again: (value: T) => number | null,
  show: (latest: Loading<T>) => void,
): () => void {
  let last: Loading<T> = {};
  // Loads are numbered, so that none replaces the answer to a later one.
  let [made, answered] = [0, 0];
  let [next, late, skipped] = [0, 0, false];
  /** Whether the last answer is older than its page would now allow. */
  let isOverdue = () => false;
  const tell = (latest: Loading<T>) => {
    last = latest;
    show(latest);
  };
  const schedule = (waitMs: number, patienceMs = LOST_MS.first) => {
    clearTimeout(next);
    next = window.setTimeout(() => attempt(patienceMs), waitMs);
  };
  const clear = () => {
    clearTimeout(next);
    clearInterval(late);
  };
  const attempt = async (patienceMs: number) => {
    skipped = document.hidden && "value" in last;
    if (skipped) return;
    made += 1;
    isOverdue = () => false;
    const [turn, ageMs] = [made, stopwatch()];
    schedule(patienceMs, Math.min(2 * patienceMs, LOST_MS.most));
    try {
      const value = await load();
      if (turn <= answered) return;
      const waitMs = again(value) ?? (value === null ? MISSING_MS : null);
      [answered, skipped] = [waitMs === null ? made : turn, false];
      clear();
      if (waitMs === null) return tell({ value });
      isOverdue = () => ageMs() > (again(value) ?? waitMs);
      const isOld = () => ageMs() > waitMs + LATE_MS;
      tell({ value, old: ageMs() > LATE_MS });
      // A slow load shortens the pause, but leaves the node some rest.
      schedule(Math.max(waitMs - ageMs(), waitMs / 2));
      late = window.setInterval(
        () => !last.old && isOld() && tell({ ...last, old: true }),
        LOOK_MS,
      );
    } catch (error) {
      if (turn <= answered) return;
      tell({ ...last, error: messageOf(error), old: "value" in last || !isAnswer(error) });
      if (turn === made) schedule(RETRY_MS);
    }
  };
  const resume = () => skipped && attempt(LOST_MS.first);
  document.addEventListener("visibilitychange", resume);
  const stopListening = onStir(() => isOverdue() && attempt(LOST_MS.first));
  attempt(LOST_MS.first);
  return () => {
    stopListening();
    answered = Number.POSITIVE_INFINITY;
    clear();
    document.removeEventListener("visibilitychange", resume);
  };
}
