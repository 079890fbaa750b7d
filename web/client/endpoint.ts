// One URL that leads to a node, perhaps through proxies, and one request to it.
//
// Any part of the URL past its origin may be a secret, so no error holds more than the origin. Nor
// does one repeat what a proxy said, which may quote the request.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import type { Hex, Problem } from "./api.ts";
import { BadValue, Refused, Unreachable } from "./errors.ts";
import type { Passes } from "./pass.ts";

/** The status that goes with each of a node's refusals. Anything else is a proxy's reply. */
const STATUSES: Record<Problem["code"], number> = {
  bad_request: 400,
  not_found: 404,
  history_unavailable: 410,
  too_large: 413,
  bad_signature: 422,
  wrong_chain: 422,
  bad_module: 422,
  cannot_pay: 422,
  cannot_change: 422,
  denied: 403,
  nonce_used: 422,
  expired: 422,
  call_failed: 422,
  busy: 429,
  internal: 500,
  not_ready: 503,
  in_doubt: 503,
};

/** What a node says of itself in the headers of every reply. */
export interface Standing {
  chain: Hex;
  /** A node before 0.7.0 names none. */
  timeline: string | null;
  isCurrent: boolean;
  confirmed: number;
  final: number;
  ageMs: number;
}

export interface Question {
  path: string;
  /** A parameter without a value is left out. */
  query: Record<string, string | number | null | undefined>;
  /** JSON, which makes it a POST. */
  body?: string;
  signal: AbortSignal;
  /** For how long the node may send nothing. */
  silenceMs: number;
  /** Sees the headers before the body is read, and may throw. */
  onStanding: (standing: Standing) => void;
}

/** Something other than a node answered. */
export class ProxyReply extends Unreachable {
  constructor(
    origin: string,
    readonly status: number,
    readonly retryAfterMs: number | undefined,
  ) {
    super(`${origin} answered with status ${status}, and not as a node does`);
  }
}

function standing(headers: Headers): Standing | null {
  const chain = headers.get("marrowgate-chain");
  const number = (name: string) => Number(headers.get(`marrowgate-${name}`)) || 0;
  const [confirmed, final, ageMs] = [number("height"), number("final-height"), number("age-ms")];
  const timeline = headers.get("marrowgate-timeline");
  // A gateway's own refusal says nothing of a node.
  const isCurrent = headers.has("marrowgate-height") && !headers.has("marrowgate-stale");
  return chain ? { chain, timeline, isCurrent, confirmed, final, ageMs } : null;
}

function object(text: string): object | null {
  try {
    const value = JSON.parse(text);
    return typeof value === "object" ? value : null;
  } catch {
    return null;
  }
}

/** Such as `ECONNREFUSED` or `CERT_HAS_EXPIRED`. Browsers give none. */
function codeOf(error: unknown): string {
  const code = (error as { cause?: { code?: unknown } } | null)?.cause?.code;
  return typeof code === "string" ? code : "the connection failed";
}

async function read({ body }: Response, onBytes: () => void): Promise<string> {
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let text = "";
  for (let piece = await reader?.read(); piece?.done === false; piece = await reader?.read()) {
    text += piece.value;
    onBytes();
  }
  return text;
}

export class Endpoint {
  readonly origin: string;
  readonly #url: URL;
  readonly #headers: Record<string, string> = {};

  readonly #passes: Passes;
  /** How far a gateway's clock is ahead of `Date.now()`, once one has answered here. */
  clockAheadMs: number | undefined;

  constructor(url: string, passes: Passes) {
    this.#passes = passes;
    try {
      this.#url = new URL(url);
      const { protocol, username, password } = this.#url;
      if (protocol !== "http:" && protocol !== "https:") throw new Error();
      // `fetch` refuses a URL that holds a password, and prints it.
      const login = utf8ToBytes(decodeURIComponent(`${username}:${password}`));
      if (username || password) this.#headers.authorization = `Basic ${base64.encode(login)}`;
    } catch {
      throw new BadValue("a node's URL is malformed: write it like http://127.0.0.1:7400");
    }
    // A password with `/`, `?` or `#` ends the host early, and so its start passes for the origin.
    const { protocol, origin, pathname, search, hash } = this.#url;
    this.origin = (pathname + search + hash).includes("@") ? `${protocol}//…` : origin;
    Object.assign(this.#url, { username: "", password: "", hash: "" });
  }

  /** Throws `Refused`, `Unreachable`, what `onStanding` threw, or the signal's reason. */
  async ask<T>(question: Question): Promise<T> {
    const { status, ok, headers, text } = await this.#passes.show((pass) =>
      this.#exchange(question, pass),
    );
    const time = Number(headers.get("marrowgate-time"));
    if (time) this.clockAheadMs = time - Date.now();
    const told = standing(headers);
    if (told) question.onStanding(told);
    const reply = object(text);
    if (ok && reply) return reply as T;
    const problem = reply as Problem | null;
    if (typeof problem?.message === "string" && STATUSES[problem.code] === status) {
      throw new Refused(problem);
    }
    if (status === STATUSES.too_large) {
      const message = `the proxy at ${this.origin} takes no request this large: raise its limit`;
      throw new Refused({ code: "too_large", message });
    }
    throw new ProxyReply(
      this.origin,
      status,
      1000 * Number(headers.get("retry-after")) || undefined,
    );
  }

  async #exchange({ path, query, body, signal, silenceMs }: Question, pass?: Hex) {
    const url = new URL(this.#url);
    url.pathname = url.pathname.replace(/\/*$/, path);
    // Appended as text, so that a key in the query keeps its exact spelling.
    const pairs = Object.entries(query).flatMap(([name, value]) =>
      value === undefined || value === null ? [] : [`${name}=${encodeURIComponent(value)}`],
    );
    url.search = [url.search, ...pairs].filter(Boolean).join("&");
    const headers = {
      ...this.#headers,
      ...(body && { "content-type": "application/json" }),
      ...(pass && { "marrowgate-pass": pass }),
    };
    const ended = new AbortController();
    const end = () => ended.abort();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const listen = () => {
      clearTimeout(timer);
      timer = setTimeout(end, silenceMs);
    };
    signal.throwIfAborted();
    signal.addEventListener("abort", end);
    listen();
    try {
      const method = body ? "POST" : "GET";
      // A redirect would take the request, and any key in it, to an address that nobody chose.
      const request = { method, headers, body, redirect: "manual", signal: ended.signal } as const;
      const response = await fetch(url, request);
      const { status, ok } = response;
      return { status, ok, headers: response.headers, text: await read(response, listen) };
    } catch (error) {
      signal.throwIfAborted();
      const silence = `silent for ${Math.round(silenceMs / 100) / 10} s`;
      const why = ended.signal.aborted ? silence : codeOf(error);
      throw new Unreachable(`no node answers at ${this.origin} (${why})`);
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
    }
  }
}
