// What a failed submission shows: that the transaction was not taken, or that it perhaps was.
//
// A node speaks only for the request that it got. An earlier try, or a proxy that repeated this one,
// may have left a copy at another node. The Rust client has the same table, and both are held to
// `crates/client/tests/refusals.json`.

import type { Problem } from "./api.ts";
import { Refused } from "./errors.ts";

type Refusal = "hopeless" | "declined" | "turned away" | "in doubt";

const REFUSALS: Record<Problem["code"], Refusal> = {
  // No copy can take effect through any node, ever.
  bad_signature: "hopeless",
  bad_module: "hopeless",
  expired: "hopeless",
  // The fault is the transaction's, so other nodes would have refused this request too.
  cannot_pay: "declined",
  nonce_used: "declined",
  wrong_chain: "declined",
  too_large: "declined",
  bad_request: "declined",
  // The fault is this node's. It took nothing, but a proxy may have tried another before it.
  busy: "turned away",
  not_ready: "turned away",
  // A node may have taken it, whatever is said later.
  in_doubt: "in doubt",
  internal: "in doubt",
  history_unavailable: "in doubt",
  not_found: "in doubt",
  call_failed: "in doubt",
};

export function refusalOf(error: unknown): Refusal {
  if (!(error instanceof Refused)) return "in doubt";
  // The sender is short only by what this node holds pending.
  if (error.code === "cannot_pay" && error.retryAfterMs) return "turned away";
  return REFUSALS[error.code];
}
