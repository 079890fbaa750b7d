// Seeing a signed transaction to its end.
//
// `Refused` is thrown only if nothing that this client sent can still make it take effect. In any
// doubt the error is `OutcomeUnknown`.

import type { Hex, Level, Problem, Status, Transaction, TransactionInfo } from "./api.ts";
import { fromHex } from "./borsh.ts";
import { BadValue, OutcomeUnknown, Refused, Unreachable, unlessNotFound } from "./errors.ts";
import { Funds } from "./funds.ts";
import { checkRecipient } from "./recipient.ts";
import { refusalOf } from "./refusal.ts";
import { transactionId } from "./transaction.ts";
import { pause, type Request, type Transport } from "./transport.ts";
import { lookGap } from "./turns.ts";

/** A call that waits or runs has blocks ahead of it, and many others may wait with it. */
const LOOK_MS = { pending: 200, held: 1_000 };
/** Looks at one that stays pending grow rarer: they are this share of its wait apart. */
const LOOK_SHARE = 1 / 16;
/** A browser opens six connections to a node, so further waits on a page do not have theirs held. */
const holds = { free: "document" in globalThis ? 3 : Number.POSITIVE_INFINITY };
/**
 * What is lost is sent once for each look so far that has missed it, up to this many times. With fewer copies
 * than a round robin has nodes, all of them can go to nodes that are cut off. A look that finds it proves
 * nothing, since such a node holds it too.
 */
const MAX_COPIES = 8;
const MAX_REMEMBERED = 65_536;
/** This many calls of 4 KB fit the 1 MB that nginx lets a request have by default. */
const LIST_LENGTH = 100;
/** The most ids that a node takes in one request for outcomes. */
const OUTCOME_IDS = 10_000;

/** What this client has sent of one transaction. */
interface Copies {
  /** The submissions that have begun to leave, less those that were refused for certain. */
  count: number;
  /** The signed form that a node has acknowledged. */
  acknowledged?: Transaction;
}

export interface WaitOptions {
  /** How firmly the chain must hold the outcome. By default, final. */
  level?: Level;
  /** Ends the wait, as with `AbortSignal.timeout(60_000)`. The transaction goes on. */
  signal?: AbortSignal;
  /** Sees each status before the last. */
  onProgress?: (info: TransactionInfo) => void;
}

/** A wait goes on until it sees `final`, so it takes a status from a node that cannot tell yet. */
const LATEST = { at: "confirmed" };

export function transactionPath(id: Hex): string {
  fromHex(id, 32);
  return `/v1/transactions/${id}`;
}

function hasEnded({ status, final }: TransactionInfo, level: Level): boolean {
  return (status === "succeeded" || status === "failed") && (final || level === "confirmed");
}

/** Makes a request that the node holds, if the page has a connection to spare. */
async function holding<T>(
  until: Level,
  hold: Request["hold"],
  ask: (request: Request) => Promise<T>,
) {
  if (holds.free === 0) return await ask({ query: LATEST });
  holds.free -= 1;
  try {
    return await ask({ query: { ...LATEST, until }, hold });
  } finally {
    holds.free += 1;
  }
}

export class Delivery {
  readonly #http: Transport;
  readonly #funds: Funds;
  /** The latest transactions that a node may have, until they are seen to end. */
  readonly #abroad: Map<Hex, Copies>;

  constructor(http: Transport, like?: Delivery) {
    // Sending decides things, so it takes no stale answer.
    this.#http = http.with({ allowStale: false });
    this.#funds = like ? like.#funds : new Funds(http);
    this.#abroad = like ? like.#abroad : new Map();
  }

  async submit(transaction: Transaction, signal?: AbortSignal): Promise<Hex> {
    const id = transactionId(transaction);
    await this.#deliver(id, transaction, signal);
    return id;
  }

  /** Submits in a request that the node holds, and usually answers with the last status. */
  async send(transaction: Transaction, options: WaitOptions): Promise<TransactionInfo> {
    const [id, { level = "final", signal, onProgress }] = [transactionId(transaction), options];
    const began = performance.now();
    const info = await this.#deliver(id, transaction, signal, level);
    if (info?.final) this.#settle(info);
    if (info && hasEnded(info, level)) return info;
    try {
      if (info) onProgress?.(info);
    } catch (error) {
      throw new OutcomeUnknown(id, error);
    }
    return this.watch(id, options, transaction, began);
  }

  async #deliver(id: Hex, transaction: Transaction, signal?: AbortSignal, until?: Level) {
    let info: TransactionInfo | null = null;
    const copies = this.#copies(id);
    if (copies.count === 0) {
      const fault = await this.#fault(id, transaction, signal);
      // If another submission has left meanwhile, that may take effect whatever was found.
      if (fault && copies.count === 0) throw fault;
    }
    const doubts = { count: 0 };
    const leftInTime = Number(transaction.expires ?? 0) >= Date.now();
    copies.count += 1;
    try {
      info = await this.#post(id, transaction, { doubts, signal }, until);
    } catch (error) {
      // A proxy may have left a copy at a node in time, and a block charges for that.
      if (leftInTime && error instanceof Refused && error.code === "expired") doubts.count += 1;
      const [refusal, isOnlyCopy] = [refusalOf(error), doubts.count === 0 && copies.count === 1];
      if (
        refusal === "hopeless" ||
        (refusal === "declined" && isOnlyCopy) ||
        error instanceof BadValue
      ) {
        copies.count -= 1;
        throw error;
      }
      const isNonceUsed = error instanceof Refused && error.code === "nonce_used";
      if (!isNonceUsed) throw new OutcomeUnknown(id, error);
      if ((await this.#winner(id, transaction, signal)) !== id) throw error;
    }
    copies.acknowledged ??= transaction;
    return info;
  }

  /**
   * Follows `id`, and sends it again whenever the node that answers does not know it. That takes its
   * signed bytes: `sent`, or those that a node has acknowledged to this client.
   */
  async watch(
    id: Hex,
    options: WaitOptions,
    sent?: Transaction,
    began = performance.now(),
  ): Promise<TransactionInfo> {
    const resend = sent ?? this.#abroad.get(id)?.acknowledged;
    const { level = "final", signal, onProgress } = options;
    const path = transactionPath(id);
    let [lastKnown, misses] = [performance.now(), 0];
    let info: TransactionInfo | null = null;
    for (;;) {
      const asked = performance.now();
      const isOpen = Boolean(info?.waiting || info?.progress);
      const grown = Math.min((asked - began) * LOOK_SHARE, LOOK_MS.held);
      const gapMs = Math.max(LOOK_MS[isOpen ? "held" : "pending"], grown);
      // Progress must show, and nothing is known yet of what another client has sent.
      const mayBeOpen = isOpen || !(info || resend);
      const hold = mayBeOpen ? Math.ceil(gapMs) : { since: began };
      try {
        info = await this.#look(path, level, hold, signal);
        if (info?.final) this.#settle(info);
        if (info && hasEnded(info, level)) return info;
        if (info) onProgress?.(info);
        else if (!resend && performance.now() - lastKnown > this.#http.policy.patienceMs) {
          await this.#requireWholeHistory(signal);
        }
      } catch (error) {
        throw new OutcomeUnknown(id, error);
      }
      if (info) lastKnown = performance.now();
      else misses = Math.min(misses + 1, MAX_COPIES);
      for (let copy = 0; !info && resend && copy < misses; copy++)
        await this.#resend(id, resend, lastKnown, signal);
      const isPending = info?.status === "pending";
      const next = asked + Math.max(gapMs, isPending ? lookGap(asked - began) : 0);
      await pause(Math.max(0, next - performance.now()), signal).catch((error) =>
        Promise.reject(new OutcomeUnknown(id, error)),
      );
    }
  }

  /** Sends short calls in lists, again whenever the node does not know them, until all have succeeded. */
  async sendAll(transactions: Transaction[]): Promise<void> {
    type Verdicts = { transactions: Partial<Problem>[] };
    type Outcomes = { outcomes: (Pick<TransactionInfo, "id" | "status"> | null)[] };
    let open = transactions.map((body) => ({ id: transactionId(body), body }));
    let [unknown, lastProgress, misses] = [open, performance.now(), 0];
    const ask = <T>(path: string, request: Request) =>
      this.#http.request<T>(path, request).catch((error) => {
        throw new OutcomeUnknown(open[0]?.id ?? "", error);
      });
    while (open.length > 0) {
      let refusal: Partial<Problem> | undefined;
      for (let at = 0; at < unknown.length && !refusal; at += LIST_LENGTH) {
        const body = unknown.slice(at, at + LIST_LENGTH).map((it) => it.body);
        for (let copy = 0; copy < Math.max(misses, 1) && !refusal; copy++) {
          const reply = await ask<Verdicts>("/v1/transactions", { body });
          refusal = reply.transactions.find(({ code }) => code !== undefined);
        }
      }
      await pause(LOOK_MS.pending);
      const outcomes: Outcomes["outcomes"] = [];
      for (let at = 0; at < open.length; at += OUTCOME_IDS) {
        const body = { ids: open.slice(at, at + OUTCOME_IDS).map(({ id }) => id) };
        outcomes.push(...(await ask<Outcomes>("/v1/outcomes", { query: LATEST, body })).outcomes);
      }
      const failed = outcomes.find((it) => it?.status === "failed");
      if (failed) {
        const { failure } = await this.watch(failed.id, { level: "confirmed" });
        throw new Error(failure?.message);
      }
      // A refusal may pass once others have ended, and have freed their money and their room.
      if (outcomes.some(Boolean)) lastProgress = performance.now();
      else if (
        performance.now() - lastProgress > this.#http.policy.patienceMs ||
        refusal?.code === "cannot_pay"
      ) {
        throw new Error(refusal?.message ?? "the node does not keep what it is sent");
      }
      unknown = open.filter((_, at) => !outcomes[at]);
      if (refusal) misses = 0;
      else if (unknown.length > 0) misses = Math.min(misses + 1, MAX_COPIES);
      open = open.filter((_, at) => outcomes[at]?.status !== "succeeded");
    }
  }

  /** The status, as soon as a block of the level `until` changes it, or else after `holdMs`. */
  #look(path: string, until: Level, hold: Request["hold"], signal?: AbortSignal) {
    return holding(until, hold, (request) =>
      unlessNotFound(this.#http.request<TransactionInfo>(path, { ...request, signal })),
    );
  }

  async #requireWholeHistory(signal?: AbortSignal): Promise<void> {
    const status = await this.#http.request<Status>("/v1/status", { timeless: true, signal });
    if (status.first_height <= 1) return;
    throw new Error(
      `it may have ended before block ${status.first_height}, which only other nodes know`,
    );
  }

  /** Behind a balancer one node may decline what another holds, so that alone ends no wait. */
  async #resend(id: Hex, transaction: Transaction, lastKnown: number, signal?: AbortSignal) {
    // It has left before, even if that has been forgotten.
    this.#copies(id).count ||= 1;
    await this.submit(transaction, signal).catch((error) => {
      const patient = performance.now() - lastKnown < this.#http.policy.patienceMs;
      if (!(patient && error instanceof OutcomeUnknown && error.cause instanceof Refused))
        throw error;
    });
  }

  /** Why the transaction is not to be sent, if it is not. */
  async #fault(id: Hex, transaction: Transaction, signal?: AbortSignal): Promise<unknown> {
    try {
      const [shortage] = await Promise.all([
        this.#funds.shortage(transaction, signal),
        checkRecipient(this.#http, transaction.action, signal),
      ]);
      return shortage;
    } catch (error) {
      const isOwn = error instanceof BadValue || refusalOf(error) === "declined";
      return isOwn ? error : new OutcomeUnknown(id, error);
    }
  }

  /** Gives a status if `until` asks for one. A node of 0.5.0 ignores that, and gives a verdict. */
  async #post(id: Hex, body: Transaction, request: Request, until?: Level) {
    type Reply = TransactionInfo | { transactions?: { id?: Hex }[] };
    const ask = (held: Request) =>
      this.#http.request<Reply>("/v1/transactions", { ...request, ...held, body });
    const reply = await (until ? holding(until, { since: performance.now() }, ask) : ask({}));
    const [info, told] = "status" in reply ? [reply, reply] : [null, reply.transactions?.[0]];
    if (told?.id !== id) throw new Unreachable("the reply is not a node's");
    return info;
  }

  /** The transaction that has used the nonce for good. Until that is final, a fork may free it. */
  async #winner(id: Hex, { sender, nonce }: Transaction, signal?: AbortSignal): Promise<Hex> {
    const path = `/v1/accounts/${sender}/nonces/${nonce}`;
    try {
      for (;;) {
        const winner = await this.#http.request<TransactionInfo>(path, { query: LATEST, signal });
        // A call that is still open is not `final`, though the block that took its nonce may be.
        const query = { ...LATEST, min_final_height: winner.height };
        const again = await this.#http.request<TransactionInfo>(path, { signal, query });
        if (again.id === winner.id) return winner.id;
      }
    } catch (error) {
      throw new OutcomeUnknown(id, error);
    }
  }

  #copies(id: Hex): Copies {
    const copies = this.#abroad.get(id) ?? { count: 0 };
    const [oldest = id] = this.#abroad.set(id, copies).keys();
    if (this.#abroad.size > MAX_REMEMBERED) this.#abroad.delete(oldest);
    return copies;
  }

  #settle({ id, ended_height }: TransactionInfo): void {
    this.#abroad.delete(id);
    // So that the next read sees it, even through a proxy that drops a node's headers.
    this.#http.nodes.reach("final", ended_height ?? 0);
  }
}
