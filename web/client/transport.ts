// One request to whichever node can answer it.
//
// Every request of the API may be repeated. So each node is asked again and again until the
// patience runs out, and as soon as one fails or falls silent the next is asked as well. A node
// that is merely slow loses nothing by that: the first answer counts. Payments come in crowds, so
// they follow the sparing rule of turns.ts.

import { type Endpoint, ProxyReply, type Question } from "./endpoint.ts";
import { BadValue, messageOf, OtherChain, Refused, Unreachable } from "./errors.ts";
import type { Nodes } from "./nodes.ts";
import { refusalOf } from "./refusal.ts";
import { holdAfter, inTurn, type Turn } from "./turns.ts";

const RETRY_MS = { first: 100, most: 2_000, mostIfBusy: 20_000 };
/** While a request is out, its node's health is checked this often. */
const CHECK_MS = 250;
/** A healthy node that has not answered by now has the next one asked as well. */
const OVERDUE_MS = 2_000;
/** For how long a node may send nothing. The longer time outlasts the longest simulation. */
const SILENCE_MS = { quick: 10_000, slow: 60_000, afterHold: 7_000 };
/** The thinnest uplink that is allowed for. */
const BYTES_PER_MS = 10;
/** A larger request may be late only because it is slow to send. */
const LIGHT_BYTES = 16 << 10;
const OTHER_TIMELINE =
  "is stale and on another timeline, so it has yet to join a restart or to catch up with one";

export function pause(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abort);
      resolve();
    }, ms);
    signal?.addEventListener("abort", abort, { once: true });
  });
}

export interface Request {
  query?: Question["query"];
  /** Makes it a POST. */
  body?: object;
  signal?: AbortSignal;
  /** It runs a contract, which may take long. */
  slow?: boolean;
  /** For how long the node may hold it: a time, or the longer the longer its transaction has been pending. */
  hold?: number | { since: number };
  /** Its route takes no demands, because its answer cannot be out of date. */
  timeless?: boolean;
  /** Counts the attempts that a node may have acted on without saying so. */
  doubts?: { count: number };
}

export interface Policy {
  patienceMs: number;
  allowStale: boolean;
}

function encode(body: object): string {
  return JSON.stringify(body, (name, value) => {
    if (typeof value === "number" && !(Math.abs(value) <= Number.MAX_SAFE_INTEGER)) {
      throw new BadValue(`${name}: ${value} is not exact, so give it as a string or a bigint`);
    }
    return typeof value === "bigint" ? `${value}` : value;
  });
}

/** Whether to ask the same node again, only the others, or nobody. */
function remedy(error: unknown): "again" | "elsewhere" | "none" {
  if (error instanceof Refused) {
    if (["busy", "not_ready", "in_doubt"].includes(error.code)) return "again";
    return error.code === "history_unavailable" || error.code === "internal" ? "elsewhere" : "none";
  }
  if (error instanceof ProxyReply) {
    const { status } = error;
    const mayPass = (status >= 200 && status < 300) || status >= 500 || [408, 429].includes(status);
    return mayPass ? "again" : "elsewhere";
  }
  if (error instanceof OtherChain) return "elsewhere";
  return error instanceof Unreachable ? "again" : "none";
}

function giveUp(failures: Map<Endpoint, unknown>): unknown {
  const errors = [...failures.values()];
  if (errors.length === 1) return errors[0];
  const told = errors.find((error) => error instanceof Refused && remedy(error) === "elsewhere");
  const reasons = [...failures].map(([{ origin }, error]) =>
    error instanceof Refused ? `${origin} says that ${error.message}` : messageOf(error),
  );
  return (
    told ?? new Unreachable(`none of ${errors.length} nodes can answer: ${reasons.join("; ")}`)
  );
}

/** A request on its way. */
interface Flight extends Omit<Request, "body"> {
  path: string;
  body: string | undefined;
  /** Also ends when any node has answered. */
  signal: AbortSignal;
  began: number;
  deadline: number;
}

/** Pauses before try number `tries + 1`, or throws `error` if there is to be none. */
async function backOff(error: unknown, tries: number, { began, deadline, signal }: Flight) {
  const now = performance.now();
  const told = error instanceof Refused || error instanceof ProxyReply;
  // Each try costs a busy node time, so the load of those who wait for one must not add up.
  const isBusy = error instanceof Refused && error.code === "busy";
  const most = Math.max(
    RETRY_MS.most,
    isBusy ? Math.min((now - began) / 4, RETRY_MS.mostIfBusy) : 0,
  );
  const usual = Math.min(RETRY_MS.first * 1.5 ** (tries - 1), most);
  // Clients that were turned away together should not come back together.
  const wait = Math.max((told && error.retryAfterMs) || 0, usual) * (1 + Math.random() / 4);
  if (remedy(error) !== "again" || now + wait > deadline) throw error;
  await pause(wait, signal);
}

function holdOf({ hold }: Flight): number | undefined {
  return typeof hold === "object" ? holdAfter(performance.now() - hold.since) : hold;
}

/** Whether the node that gave this error is as good as any. */
function settles(error: unknown): boolean {
  const isBusy = error instanceof Refused && error.code === "busy";
  return isBusy || remedy(error) === "none";
}

export class Transport {
  constructor(
    readonly nodes: Nodes,
    readonly policy: Policy,
  ) {}

  /** The same nodes, asked in another way. */
  with(change: Partial<Policy>): Transport {
    return new Transport(this.nodes, { ...this.policy, ...change });
  }

  async request<T>(path: string, request: Request = {}): Promise<T> {
    const [body, over] = [request.body && encode(request.body), new AbortController()];
    const signal = AbortSignal.any([over.signal, ...(request.signal ? [request.signal] : [])]);
    const began = performance.now();
    const deadline = began + this.policy.patienceMs;
    const flight = { ...request, path, body, signal, began, deadline };
    const [{ hold }, isLight] = [request, (body?.length ?? 0) <= LIGHT_BYTES];
    try {
      return await (typeof hold === "object" && isLight && this.nodes.order.length > 1
        ? this.#inTurn<T>(flight, hold.since)
        : this.#race<T>(flight));
    } finally {
      over.abort();
    }
  }

  async #inTurn<T>(flight: Flight, since: number): Promise<T> {
    const failures = new Map<Endpoint, unknown>();
    for (let tries = 1; ; tries++) {
      const [own, ...others] = this.nodes.order as [Endpoint, ...Endpoint[]];
      const waitedMs = performance.now() - since;
      const holdMs = holdAfter(waitedMs);
      const ask = ({ node, ifBehind, signal }: Turn<Endpoint>) => {
        const query = { ...flight.query, if_behind: ifBehind };
        const copy = { ...flight, query, signal: AbortSignal.any([flight.signal, signal]) };
        return this.#ask<T>(node, copy, holdMs).catch((error) => {
          if (!copy.signal.aborted) failures.set(node, error);
          throw error;
        });
      };
      const reply = await inTurn([own, others], { waitedMs, holdMs }, ask, settles);
      flight.signal.throwIfAborted();
      if (reply.node !== own && this.nodes.order[0] === own) this.nodes.prefer(reply.node);
      if ("value" in reply) return reply.value;
      if (remedy(reply.error) === "none") throw reply.error;
      const mayPass = [...failures.values()].find((error) => remedy(error) === "again");
      const error = remedy(reply.error) === "again" ? reply.error : (mayPass ?? reply.error);
      await backOff(error, tries, flight).catch(() => {
        flight.signal.throwIfAborted();
        throw giveUp(failures);
      });
    }
  }

  #race<T>(flight: Flight): Promise<T> {
    const { order } = this.nodes;
    const failures = new Map<Endpoint, unknown>();
    let asked = 0;
    return new Promise((resolve, reject) => {
      const ask = (index: number) => {
        const node = order[index];
        if (!node || index < asked) return;
        asked += 1;
        const giveWay = () => ask(index + 1);
        const answered = () => index > 0 && this.nodes.prefer(node);
        if (asked < order.length) this.#supervise(node, flight).then(giveWay, () => {});
        this.#persist<T>(node, flight, giveWay).then(
          (reply) => {
            answered();
            resolve(reply);
          },
          (error) => {
            if (remedy(error) === "none") {
              if (error instanceof Refused) answered();
              return reject(error);
            }
            if (failures.set(node, error).size === order.length) reject(giveUp(failures));
          },
        );
      };
      ask(0);
    });
  }

  /** Returns when `node` seems unable to answer. */
  async #supervise(node: Endpoint, flight: Flight): Promise<void> {
    const [{ signal, slow }, holdMs] = [flight, holdOf(flight) ?? 0];
    const overdue = slow ? Number.POSITIVE_INFINITY : performance.now() + OVERDUE_MS + holdMs;
    do await pause(CHECK_MS, signal);
    while (performance.now() < overdue && (await this.nodes.check(node)) !== null);
    signal.throwIfAborted();
  }

  async #persist<T>(node: Endpoint, flight: Flight, onFailure: () => void): Promise<T> {
    for (let tries = 1; ; tries++) {
      try {
        return await this.#ask<T>(node, flight, holdOf(flight));
      } catch (error) {
        if (remedy(error) !== "none") onFailure();
        await backOff(error, tries, flight);
      }
    }
  }

  async #ask<T>(node: Endpoint, flight: Flight, holdMs?: number): Promise<T> {
    const { path, body, signal, doubts = { count: 0 } } = flight;
    const usual = SILENCE_MS[flight.slow ? "slow" : "quick"];
    const silenceMs =
      Math.max(usual, (holdMs ?? 0) + SILENCE_MS.afterHold) + (body?.length ?? 0) / BYTES_PER_MS;
    const demands = flight.timeless ? {} : this.nodes.demands(this.policy.allowStale);
    const query = { ...demands, ...flight.query, hold_ms: holdMs };
    const onStanding: Question["onStanding"] = (standing) => {
      if (!this.nodes.hear(node, standing) && path !== "/v1/status")
        throw new Unreachable(`${node.origin} ${OTHER_TIMELINE}`);
    };
    doubts.count += 1;
    try {
      return await node.ask<T>({ path, query, body, signal, silenceMs, onStanding });
    } catch (error) {
      if (refusalOf(error) !== "in doubt") doubts.count -= 1;
      throw error;
    }
  }
}
