// What a member does with a treasury: read its dividends and ballots, and vote.
//
// Integers of 64 bits or more are decimal strings, as in every contract's JSON.

import type { Address, Amount, Level } from "./api.ts";
import type { Client } from "./client.ts";
import type { Contract, PreparedCall } from "./contract.ts";
import { castMs } from "./dating.ts";
import { Refused, WouldFail } from "./errors.ts";
import { stopwatch } from "./stopwatch.ts";

export type Who = { Id: string } | { Address: Address };

export interface Member {
  id: string;
  address: Address;
  shares: string;
}

export interface RegisterSummary {
  members: string;
  total_shares: string;
  import: { chunks: number; loaded: number } | null;
}

export interface Payment {
  order: {
    id: string;
    kind: "Dividend" | "Grant" | { Withdrawal: { to: Address } };
    amount: Amount;
  };
  paid: Amount;
  members: string;
  total_shares: string;
  height: string;
  time_ms: string;
}

export interface Row {
  member: Member;
  amount: Amount;
}

export interface StatementLine {
  dividend: Payment;
  /** Null if they were no member then. */
  row: Row | null;
}

export interface Ballot {
  id: string;
  question: { text: string; choices: string[]; closes_ms: string | null };
  height: string;
  members: string;
  total_shares: string;
  /** A deadline that has passed does not set this. */
  closed: boolean;
  tally: { shares: string[]; voters: string[] } | null;
}

export interface Standing {
  /** As they were when the ballot was opened. Their shares then are their weight. */
  member: Member;
  choice: number | null;
}

export interface PreparedVote extends PreparedCall {
  /** The date of the member's vote that stands, if any does. */
  lastMs: string | null;
}

const VOTED_MEANWHILE = {
  code: "voted_meanwhile",
  winner: null,
  step: null,
  stack: [],
  message: "this device's clock is wrong, or you may have voted elsewhere meanwhile: vote again",
};

/** Joins the pages of a view whose argument `skip` counts items. */
async function all<T>(contract: Contract, method: string, args: object = {}): Promise<T[]> {
  const items: T[] = [];
  for (;;) {
    const page = await contract.view<T[]>(method, { ...args, skip: items.length });
    if (page.length === 0) return items;
    items.push(...page);
  }
}

export class Treasury {
  private constructor(
    private readonly client: Client,
    readonly fund: Contract,
    readonly register: Contract,
    readonly ballotBox: Contract,
  ) {}

  /** Whether the contract has the methods of a treasury's fund. It may still be anybody's. */
  static isFund({ methods }: Contract): boolean {
    const has = (name: string) => methods.some((method) => method.name === name);
    return ["ballots", "dividends", "rows", "statement"].every(has);
  }

  /** The treasury whose money is at `address`, or null if there is none. */
  static async open(client: Client, address: Address): Promise<Treasury | null> {
    const fund = await client.contract(address);
    if (!fund || !Treasury.isFund(fund)) return null;
    const parts = [fund.info.reads[0], await fund.view<Address | null>("ballots")];
    const [register, ballotBox] = await Promise.all(
      parts.map((part) => (part ? client.contract(part) : null)),
    );
    return register && ballotBox ? new Treasury(client, fund, register, ballotBox) : null;
  }

  get address(): Address {
    return this.fund.info.address;
  }

  summary(): Promise<RegisterSummary> {
    return this.register.view("summary");
  }

  officers(): Promise<{ addresses: Address[]; threshold: number }> {
    return this.register.view("officers");
  }

  member(who: Who): Promise<Member | null> {
    return this.register.view("member", { who });
  }

  /** The dividend, grant or withdrawal with this id, if it has been paid. */
  payment(id: string): Promise<Payment | null> {
    return this.fund.view("payment", { id });
  }

  /** Every dividend, oldest first. */
  dividends(): Promise<Payment[]> {
    return all(this.fund, "dividends");
  }

  /** Up to `limit` rows of a dividend, in the order of addresses. `from` is an earlier `next`. */
  rows(
    id: string,
    from: Address | null,
    limit: number,
  ): Promise<{ items: Row[]; next: Address | null }> {
    return this.fund.view("rows", { id, from, limit });
  }

  /** A member's part in every dividend, oldest first. */
  statement(who: Who): Promise<StatementLine[]> {
    return all(this.fund, "statement", { who });
  }

  ballot(id: string, level?: Level): Promise<Ballot | null> {
    return this.ballotBox.view("ballot", { id }, level);
  }

  /** Every ballot, oldest first. */
  ballots(): Promise<Ballot[]> {
    return all(this.ballotBox, "ballots");
  }

  /** A member's weight and vote, or null if they may not vote. */
  standing(ballot: string, who: Who, level?: Level): Promise<Standing | null> {
    return this.ballotBox.view("standing", { ballot, who }, level);
  }

  /** When the ballot closes: its `closes_ms`, moved by the length of each halt that it fell in. */
  deadline(ballot: string, level?: Level): Promise<string | null> {
    return this.ballotBox.view("deadline", { id: ballot }, level);
  }

  /**
   * A vote to sign, for the choice with this index. It replaces the member's earlier one, and
   * carries the date of this call, so that it replaces no later one however late it arrives. `nowMs`
   * is the device's clock, which the chain's time bounds.
   */
  async prepareVote(
    voter: Address,
    ballot: string,
    choice: number,
    nowMs = Date.now(),
  ): Promise<PreparedVote> {
    const [who, elapsedMs] = [{ Address: voter }, stopwatch()];
    const dates = this.#waitingDates(voter, ballot);
    // The vote will run on the confirmed state, which is known even while the final one is not.
    // Read last, so that a vote which lands meanwhile is not missed.
    const last = dates
      .then(() => this.ballotBox.view<string | null>("last_cast_ms", { ballot, who }, "confirmed"))
      .catch((error) => {
        // The simulation fails likewise, and `WouldFail` says why.
        if (error instanceof Refused && error.code === "call_failed") return null;
        throw error;
      });
    const [lastMs, waiting, chain_ms, { params }] = await Promise.all([
      last,
      dates,
      this.client.time(),
      this.client.genesis(),
    ]);
    // A vote that the node cannot show may have taken the next date.
    const unread = BigInt(waiting.filter((date) => date === null).length);
    const latest = waiting.reduce<bigint>(
      (most, date) => (date !== null && date > most ? date : most),
      BigInt(lastMs ?? 0),
    );
    const cast_ms = castMs({
      asked_ms: nowMs,
      chain_ms,
      slot_ms: params.block_time_ms,
      last_ms: String(latest + unread),
      elapsed_ms: elapsedMs(),
    });
    if (cast_ms === null) throw new WouldFail(VOTED_MEANWHILE);
    return {
      ...(await this.ballotBox.prepare(voter, "cast", { ballot, choice, cast_ms })),
      lastMs,
    };
  }

  /** The dates of a voter's calls that wait: 0 for another ballot, and null if the node lacks one. */
  async #waitingDates(voter: Address, ballot: string): Promise<(bigint | null)[]> {
    const { calls } = await this.client.openCalls(voter);
    const box = this.ballotBox.info.address;
    const casts = calls.filter((call) => call.contract === box && call.method === "cast");
    return Promise.all(
      casts.map(async ({ id }) => {
        const signed = await this.client.signedTransaction(id).catch((error) => {
          if (error instanceof Refused) return null;
          throw error;
        });
        if (signed === null) return null;
        const vote = signed.args as { ballot: string; cast_ms: string } | null;
        return vote?.ballot === ballot ? BigInt(vote.cast_ms) : 0n;
      }),
    );
  }
}
