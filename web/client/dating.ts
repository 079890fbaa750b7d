// The date that a vote carries, which decides which of a member's votes stands.
//
// It is that of the moment at which the member asked, however long the node then took to answer.
// The Rust client has the same rule, and both are held to `crates/treasury/tests/vote_dates.json`.

/** The latest block is about this old at most. */
const CLOCK_SLOTS = 2;
/** A vote that is read within this time of the asking was cast before it. */
const PROMPT_MS = 2_000;

export interface Dating {
  /** The device's clock, which may be wrong, at the asking. */
  asked_ms: number;
  /** The time of the latest block, read after the asking. */
  chain_ms: number;
  slot_ms: number;
  /** The date of the member's vote that stands, or 0, read after the asking too. */
  last_ms: number | string;
  /** The time from the asking until both were read. */
  elapsed_ms: number;
}

/** The date, or null if the vote that stands may have been cast since the asking. */
export function castMs({
  asked_ms,
  chain_ms,
  slot_ms,
  last_ms,
  elapsed_ms,
}: Dating): bigint | null {
  const earliest = Math.max(0, chain_ms - elapsed_ms);
  const date = BigInt(Math.min(Math.max(asked_ms, earliest), earliest + CLOCK_SLOTS * slot_ms));
  if (date > BigInt(last_ms)) return date;
  return elapsed_ms <= PROMPT_MS ? BigInt(last_ms) + 1n : null;
}
