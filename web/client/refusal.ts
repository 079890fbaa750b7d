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
  // The fault is the transaction's, so other nodes would have refused this request too.
  wrong_chain: "declined",
  too_large: "declined",
  bad_request: "declined",
  expired: "declined",
  // It holds of this node at this moment. A proxy may have tried another before, which took it.
  cannot_pay: "turned away",
  cannot_change: "turned away",
  denied: "turned away",
  nonce_used: "turned away",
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
  return error instanceof Refused ? REFUSALS[error.code] : "in doubt";
}
