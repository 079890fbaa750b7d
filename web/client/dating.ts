// The date that a vote carries, which decides which of a member's votes stands.
//
// It is the device's clock at the asking, which orders one device's votes whatever the network does.
// The chain's time only bounds a clock that is out. Both only rise, so the date does too. A slow node
// shows that time too loosely to correct a clock by, so nothing is then signed with one that is out.
// The Rust client has the same rule, and both are held to `crates/treasury/tests/vote_dates.json`.

/** A clock is believed within this many slots of the latest block's time. */
const CLOCK_SLOTS = 2;
/** A vote that is read within this time of the asking was cast before it. */
const PROMPT_MS = 2_000;

export interface Dating {
  /** The device's clock, which may be wrong, at the asking. */
  asked_ms: number;
  /** The time of the latest block, read after the asking from a node that is current. */
  chain_ms: number;
  slot_ms: number;
  /** The date of the member's vote that stands, or 0, read after the asking too. */
  last_ms: number | string;
  /** The time from the asking until both were read. */
  elapsed_ms: number;
}

/** The date, or null if the node was slow and that leaves the order of the votes in doubt. */
export function castMs(dating: Dating): bigint | null {
  const [chainMs, slack] = [dating.chain_ms, CLOCK_SLOTS * dating.slot_ms];
  const isPrompt = dating.elapsed_ms <= PROMPT_MS;
  // The chain's time at the asking lay between these.
  const earliest = chainMs - slack - (isPrompt ? 0 : dating.elapsed_ms);
  const date = Math.min(Math.max(dating.asked_ms, earliest), chainMs + slack);
  const lastMs = BigInt(dating.last_ms);
  if (isPrompt) return date > lastMs ? BigInt(date) : lastMs + 1n;
  return date === dating.asked_ms && lastMs < earliest ? BigInt(date) : null;
}
