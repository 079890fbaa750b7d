// Refusing a transaction that its sender cannot pay for, or that its key may not sign, before it leaves.
//
// Once it has left, `cannot_pay` shows nothing: a proxy may have left a copy at a node that took it
// while the money was there, and that copy is paid when money comes again.

import { accountPath } from "./address.ts";
import type {
  Account,
  AccountKeys,
  Amount,
  ChainInfo,
  Genesis,
  Hex,
  TokenBalance,
  Transaction,
} from "./api.ts";
import { Refused, unlessNotFound } from "./errors.ts";
import { leastBalance, NONCES_PER_WORD, tokensOf, transactionId } from "./transaction.ts";
import type { Transport } from "./transport.ts";

const DEFENCES = ["drop", "object", "end_dispute"];

/** A node that cannot tell in this time is sent the transaction, and judges it itself. */
const CHECK_MS = 5_000;
const NONCES_AT_ONCE = 32;
const SPONSOR_REMARKS: Record<string, string> = {
  allowance:
    ". Too little is left of the member's allowance for fees, until it renews or the board raises it",
  balance: ". The cooperative's sponsor has too little to pay the fees, until somebody adds to it",
};

type Terms = { chain: Hex; genesis: Genesis };

export class Funds {
  readonly #http: Transport;
  #terms: Terms | undefined;
  /** The last that a node has named, and as of which block. */
  #price: { height: number; unitPrice: Amount } | undefined;

  constructor(http: Transport) {
    this.#http = http.with({ allowStale: true, patienceMs: 0 });
  }

  /** Why `transaction` need not be sent, if a current node shows that its sender is short. */
  async shortage(transaction: Transaction, signal?: AbortSignal): Promise<Refused | null> {
    // A cancel may be paid from what it frees.
    if (transaction.action.type === "cancel") return null;
    // A defence of an account may be free, which the node judges.
    const { action } = transaction;
    if (action.type === "keys" && DEFENCES.includes(action.change.type)) return null;
    const limit = AbortSignal.any([AbortSignal.timeout(CHECK_MS), ...(signal ? [signal] : [])]);
    const looks = [this.#find(transaction, limit), this.#findInTokens(transaction, limit)];
    return (await Promise.all(looks.map((it) => it.catch(() => null)))).find(Boolean) ?? null;
  }

  async #isUnknown(path: string, signal: AbortSignal): Promise<boolean> {
    const request = { query: { at: "confirmed" }, signal };
    return (await unlessNotFound(this.#http.request(path, request))) === null;
  }

  /** An earlier run may have sent it, and the money may be gone for that very reason. */
  async #isUnsent(transaction: Transaction, signal: AbortSignal): Promise<boolean> {
    const { sender, nonce } = transaction;
    return (
      (await this.#isUnknown(`/v1/transactions/${transactionId(transaction)}`, signal)) &&
      (await this.#isUnknown(`/v1/accounts/${sender}/nonces/${nonce}`, signal))
    );
  }

  async #findInTokens(transaction: Transaction, signal: AbortSignal): Promise<Refused | null> {
    const { token, amount } = tokensOf(transaction.action) ?? {};
    if (!token || !amount) return null;
    const look = async (demand = {}) => {
      const [path, query] = [
        accountPath(transaction.sender, token),
        { at: "confirmed", ...demand },
      ];
      // Nobody has a token whose address is no contract's.
      const found = await unlessNotFound(this.#http.request<TokenBalance>(path, { query, signal }));
      return BigInt(found?.balance ?? 0);
    };
    if ((await look()) >= BigInt(amount)) return null;
    const balance = await look({ max_age_ms: 0 });
    if (balance >= BigInt(amount) || !(await this.#isUnsent(transaction, signal))) return null;
    const message = `it needs ${amount} base units of the token ${token}, and the sender has ${balance}: check the token's address, or send less`;
    return new Refused({ code: "cannot_pay", message });
  }

  /** The unit price as of the block at `height`, or of a later one. */
  async #priceAt(height: number, signal: AbortSignal): Promise<Amount | undefined> {
    if (this.#price && this.#price.height >= height) return this.#price.unitPrice;
    // A node of an earlier release has no such route, and its chain has had no change.
    const asked = this.#http.request<ChainInfo>("/v1/chain", { timeless: true, signal });
    const chain = await unlessNotFound(asked);
    if (!chain) return undefined;
    if (chain.height < height) throw new Error("another node has answered, and is behind");
    this.#price = { height: chain.height, unitPrice: chain.params.unit_price };
    return chain.params.unit_price;
  }

  async #find(transaction: Transaction, signal: AbortSignal): Promise<Refused | null> {
    const terms = await (this.#terms ??
      this.#http.request<Terms>("/v1/genesis", { timeless: true, signal }));
    this.#terms = terms;
    const [account, nonce] = [`/v1/accounts/${transaction.sender}`, BigInt(transaction.nonce)];
    if (transaction.chain !== terms.chain) return null;
    const { key, action } = transaction;
    const isClaim = action.type === "keys" && action.change.type === "claim";
    const look = async (demand = {}) => {
      const request = { query: { at: "confirmed", ...demand }, signal };
      const [{ balance, height }, member] = await Promise.all([
        this.#http.request<Account>(account, request),
        key ? this.#http.request<AccountKeys>(`${account}/keys`, request) : null,
      ]);
      const unitPrice = (await this.#priceAt(height, signal)) ?? terms.genesis.params.unit_price;
      const sponsorship = BigInt(member?.sponsorship ?? 0);
      return {
        balance: BigInt(balance),
        limit: member?.sponsor_limit,
        isDenied: !!key && !isClaim && !member?.keys.includes(key),
        least: (opensWord: boolean) => leastBalance(transaction, unitPrice, opensWord, sponsorship),
      };
    };
    const first = await look();
    if (!first.isDenied && first.balance >= first.least(true)) return null;
    // Only a refusal needs all that is confirmed by now, which takes a node longer.
    const { balance, limit, isDenied, least } = await look({ max_age_ms: 0 });
    const isWordUnused = async () => {
      const first = nonce - (nonce % BigInt(NONCES_PER_WORD));
      for (let at = 0; first > 0n && at < NONCES_PER_WORD; at += NONCES_AT_ONCE) {
        const ask = (_: unknown, n: number) =>
          this.#isUnknown(`${account}/nonces/${first + BigInt(at + n)}`, signal);
        const unused = await Promise.all(Array.from({ length: NONCES_AT_ONCE }, ask));
        if (unused.includes(false)) return false;
      }
      return first > 0n;
    };
    // The word takes many requests, so it is read only if its price decides the matter.
    const wordDecides = least(false) <= balance && balance < least(true);
    const needed = least(wordDecides && (await isWordUnused()));
    const isShort = (isDenied || balance < needed) && (await this.#isUnsent(transaction, signal));
    if (isShort && isDenied) {
      const message = "the key that signed is not one of the account's keys";
      return new Refused({ code: "denied", message });
    }
    const owesFees = needed > leastBalance(transaction, "0", false, needed);
    const remark = limit && owesFees ? (SPONSOR_REMARKS[limit] ?? "") : "";
    const message = `it needs at least ${needed} base units, and the sender has ${balance}: add money, or send less${remark}`;
    return isShort ? new Refused({ code: "cannot_pay", message }) : null;
  }
}
