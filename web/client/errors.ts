// What the client throws. A transaction that fails is an answer, not an error.

import type { Failure, Hex, Problem } from "./api.ts";

/** A value that the caller gave cannot be encoded exactly. */
export class BadValue extends Error {
  override name = "BadValue";
}

/** A certificate or a proof shows nothing. */
export class BadProof extends Error {
  override name = "BadProof";
}

/** No node gave an answer. The message gives each one's reason. */
export class Unreachable extends Error {
  override name = "Unreachable";
}

/** A node serves another chain than the one that this client first saw. */
export class OtherChain extends Error {
  override name = "OtherChain";

  constructor(origin: string, found: Hex, expected: Hex) {
    super(`${origin} serves the chain ${found}, and this client began on ${expected}`);
  }
}

/** The node refused a request or a transaction. */
export class Refused extends Error {
  override name = "Refused";
  readonly code: Problem["code"];
  readonly retryAfterMs: number | undefined;

  constructor(problem: Problem) {
    super(problem.message);
    this.code = problem.code;
    this.retryAfterMs = problem.retry_after_ms;
  }
}

/** A call was not sent, because it fails in simulation. */
export class WouldFail extends Error {
  override name = "WouldFail";

  constructor(readonly failure: Failure) {
    super(`nothing was sent, because the call would fail: ${failure.message}`);
  }
}

/** A node may have the transaction, and it may yet take effect. */
export class OutcomeUnknown extends Error {
  override name = "OutcomeUnknown";

  constructor(
    readonly id: Hex,
    cause: unknown,
  ) {
    const remedy = "look it up, or send the same signed transaction again";
    super(`the outcome of transaction ${id} is unknown (${messageOf(cause)}): ${remedy}`, {
      cause,
    });
  }
}

export async function unlessNotFound<T>(reply: Promise<T>): Promise<T | null> {
  try {
    return await reply;
  } catch (error) {
    if (error instanceof Refused && error.code === "not_found") return null;
    throw error;
  }
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
