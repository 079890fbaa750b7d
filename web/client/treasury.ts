// What a member does with a treasury: read its dividends and ballots, and vote.
//
// Integers of 64 bits or more are decimal strings, as in every contract's JSON.

import { addressBytes } from "./address.ts";
import type { Address, Amount, Hex, Level } from "./api.ts";
import type { Client } from "./client.ts";
import type { Contract, PreparedCall } from "./contract.ts";
import { Refused, WouldFail } from "./errors.ts";
import { stopwatch } from "./stopwatch.ts";

export type Who = { Id: string } | { Address: Address };

export interface Member {
  id: string;
  address: Address;
  shares: string;
}

/** Who someone is, whatever their id and address have been. */
export interface Identity {
  /** The id that they had when they last answered to what was asked for. */
  id: string;
  /** Their row, unless they have left or that is unknown. */
  member: Member | null;
  /** Set if they were asked for by an address that they have left. */
  left: "Removed" | "Replaced" | "Moved" | "Left" | null;
}

/** What the fund records beside a payment. Releases before 0.4.0 recorded none of it. */
export interface Particulars {
  record_ms: string;
  withheld: Amount;
  retained: Amount;
}

export interface RegisterSummary {
  members: string;
  total_shares: string;
  import: { revision: string; root: string; chunks: number; loaded: number } | null;
}

/** How a dividend turns a member's exact share into what they are paid. */
export interface Terms {
  round_to: Amount;
  minimum: Amount;
  withheld_ppm: number;
}

/** What the officers approve of a list, beside its total. */
export interface List {
  root: string;
  chunks: number;
  rows: string;
  withheld: Amount;
  retained: Amount;
  revision: string;
}

export interface PaymentOrder {
  id: string;
  kind:
    | "Dividend"
    | "Grant"
    | { Withdrawal: { to: Address } }
    | { DividendWith: Terms }
    | { List: List }
    | { Returns: { hash: string; count: number } }
    | { Draw: { from: Pot; to: Address } }
    | { Earmark: { into: Pot } }
    | { Release: { from: Pot } }
    | { Banked: Banked };
  amount: Amount;
}

/** Coins in the fund that ordinary payments cannot spend. */
export type Pot = "Tax" | "Equity" | { Bank: string };

/** A dividend or a list of which a bank pays a part, or the rows that it has returned of one. */
export interface Banked {
  due:
    | "Listed"
    | "ListedDividend"
    | { Shares: Terms }
    | { Returned: { from_pot: Amount } }
    | { PutBack: { began_ms: string; is_dividend: boolean } };
  list: List;
  /** The hash of the private record, and the count and the total of what the bank pays. */
  bank: { seal: string; rows: string; total: Amount };
  is_put_back: boolean;
}

export function bankedOf({ kind }: PaymentOrder): Banked | null {
  return typeof kind === "object" && "Banked" in kind ? kind.Banked : null;
}

/** Whether it pays again what a bank has returned, and so is no further income. */
export function isReturn(order: PaymentOrder): boolean {
  const due = bankedOf(order)?.due;
  return typeof due === "object" && "Returned" in due;
}

/** A row that the bank pays has the address of all zeros. */
export const isByBank = ({ member }: Row) => addressBytes(member.address).every((it) => it === 0);

export interface Pots {
  total: Amount;
  tax: Amount;
  equity: Amount;
}

/** The one address that a withdrawal pays, or null for any other payment. */
export function recipientOf({ kind }: PaymentOrder): Address | null {
  if (typeof kind !== "object") return null;
  return "Withdrawal" in kind ? kind.Withdrawal.to : "Draw" in kind ? kind.Draw.to : null;
}

/** A dividend's terms, or null for any other payment. */
export function termsOf({ kind }: PaymentOrder): Terms | null {
  if (kind === "Dividend") return { round_to: "1", minimum: "0", withheld_ppm: 0 };
  const due = typeof kind === "object" && "Banked" in kind && kind.Banked.due;
  if (typeof due === "object" && "Shares" in due) return due.Shares;
  return typeof kind === "object" && "DividendWith" in kind ? kind.DividendWith : null;
}

export function listOf(order: PaymentOrder): List | null {
  const { kind } = order;
  if (typeof kind === "object" && "List" in kind) return kind.List;
  return termsOf(order) ? null : (bankedOf(order)?.list ?? null);
}

/** What the fund must hold for a payment to begin, if its record date has that many `members`. */
export function costOf(order: PaymentOrder, members: string): bigint {
  const [amount, list] = [BigInt(order.amount), listOf(order)];
  if (list) return amount - BigInt(list.withheld) - BigInt(list.retained);
  return order.kind === "Grant" ? amount * BigInt(members) : amount;
}

/** What a dividend pays and withholds for an exact share. */
export function portion(terms: Terms, share: bigint): { paid: bigint; withheld: bigint } {
  const step = BigInt(terms.round_to);
  const steps = (share / step) * step < BigInt(terms.minimum) ? 0n : share / step;
  const withheld = ((steps * BigInt(terms.withheld_ppm) + 500_000n) / 1_000_000n) * step;
  return { paid: steps * step - withheld, withheld };
}

export interface Payment {
  order: PaymentOrder;
  paid: Amount;
  members: string;
  total_shares: string;
  height: string;
  time_ms: string;
}

export interface Row {
  member: Member;
  /** What they get, after what is withheld and retained. */
  amount: Amount;
  withheld: Amount;
  retained: Amount;
  note: string;
  /** The member's number, which outlasts their id and address. */
  number: string;
}

export interface StatementLine {
  dividend: Payment;
  /** Null unless they are known to have been a member then. */
  row: Row | null;
  /** Set if 0.1.0 recorded too little to tell whether one of the rows is theirs. */
  is_unknown: boolean;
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

/** A list of candidates, by its hash. */
export interface Slate {
  root: string;
  candidates: number;
}

export interface BallotRules {
  /** Otherwise each member has one vote. */
  by_shares: boolean;
  quorum: { Members: string } | { Ppm: number };
  /** How many choices win, and how many a member may mark. */
  seats: number;
  slate: Slate | null;
}

/** Choices are named by their index. */
export interface BallotResult {
  turnout: { members: string; shares: string };
  abstained: { members: string; shares: string };
  has_quorum: boolean;
  chosen: number[];
  tied: number[];
}

/** A ballot with its rules and result. Its choices and tally include a slate's candidates. */
export interface DetailedBallot extends Ballot {
  rules: BallotRules;
  withdrawn: boolean;
  result: BallotResult | null;
  /** Null if anyone can read the votes. Otherwise the tally has only the measure that `rules` count by. */
  secret: SecretBallot | null;
  /** How many votes its tally has left out, because the board had corrected their keys. */
  struck: string;
}

/** What a `Prover` seals a vote with. */
export interface SecretBallot {
  secrecy: Secrecy;
  key: Hex;
  context: Hex;
}

export interface Secrecy {
  /** Its trustees decrypt the totals. */
  meeting: string;
  /** Shares count in whole lots of this many. */
  vote_unit: string;
}

/** The indexes of the choices that a vote is for. An abstention has none. */
export type Marks = number[];

export interface CashOutTerms {
  currency: string;
  step: Amount;
  minimum: Amount;
}

export interface CashOut {
  number: string;
  member: string;
  address: Address;
  amount: Amount;
  currency: string;
  time_ms: string;
  stage: "Asked" | "Cancelled" | "Exported" | "Returned";
}

export interface Standing {
  /** As they were when the ballot was proposed. Their shares then are their weight. */
  member: Member;
  choice: number | null;
}

/** A vote that stands or waits, as the member's next vote must name it. */
export interface SeenVote {
  nonce: string;
  /** The first block that held it, or 0 if an earlier release recorded it. */
  held_height: string;
}

/** The most votes that one can name. */
export const MAX_REPLACED = 8;
/** Votes that are read within this time of the asking were cast before it. */
const PROMPT_MS = 2_000;

const VOTED_MEANWHILE = {
  code: "voted_meanwhile",
  winner: null,
  step: null,
  stack: [],
  message: "the node was slow, and you may have voted elsewhere meanwhile: vote again",
};

/** Joins the pages of a view whose argument `skip` counts items. */
async function all<T>(
  contract: Contract,
  method: string,
  args: object = {},
  level?: Level,
): Promise<T[]> {
  const items: T[] = [];
  for (;;) {
    const page = await contract.view<T[]>(method, { ...args, skip: items.length }, level);
    if (page.length === 0) return items;
    items.push(...page);
  }
}

export class Treasury {
  readonly #slates = new Map<string, string[]>();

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

  summary(level?: Level): Promise<RegisterSummary> {
    return this.register.view("summary", {}, level);
  }

  officers(): Promise<{ addresses: Address[]; threshold: number }> {
    return this.register.view("officers");
  }

  member(who: Who): Promise<Member | null> {
    return this.register.view("member", { who });
  }

  /** Whoever has this id or address, or else last had it. */
  identity(who: Who): Promise<Identity | null> {
    return this.register.view("identity", { who });
  }

  particulars(id: string): Promise<Particulars | null> {
    return this.fund.view("particulars", { id });
  }

  /** What its proposer says that a payment is for. */
  title(order: PaymentOrder, level?: Level): Promise<string | null> {
    return this.fund.view("title", { order }, level);
  }

  /** The money that is kept for cash-outs, which no payment may spend. */
  setAside(level?: Level): Promise<Amount> {
    return this.fund.view("set_aside", {}, level);
  }

  /** What one pot holds. */
  pot(pot: Pot, level?: Level): Promise<Amount> {
    return this.fund.view("pot", { pot }, level);
  }

  /** What the pots hold, or null if the fund is of a release that had none. */
  pots(level?: Level): Promise<Pots | null> {
    const hasPots = this.fund.methods.some(({ name }) => name === "pots");
    return hasPots ? this.fund.view("pots", {}, level) : Promise.resolve(null);
  }

  /** The dividend, grant or withdrawal with this id, if it has been paid. */
  payment(id: string): Promise<Payment | null> {
    return this.fund.view("payment", { id });
  }

  /** Every dividend, oldest first. */
  dividends(level?: Level): Promise<Payment[]> {
    return all(this.fund, "dividends", {}, level);
  }

  /** Every payment of any kind, in the order of their ids. */
  async payments(level?: Level): Promise<Payment[]> {
    const found: Payment[] = [];
    for (;;) {
      const after = found.at(-1)?.order.id ?? null;
      const page = await this.fund.view<[Payment][]>("payments", { after }, level);
      if (page.length === 0) return found;
      found.push(...page.map(([payment]) => payment));
    }
  }

  /** Whether a member has given this address up for another. */
  async isRetired(address: Address): Promise<boolean> {
    const last = await this.identity({ Address: address });
    return last?.left === "Moved" || last?.left === "Replaced";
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

  async detailedBallot(id: string, level?: Level): Promise<DetailedBallot | null> {
    const ballot = await this.ballot(id, level);
    if (!ballot) return null;
    // Read after the ballot, so that a tally never comes without its result.
    const [details, tally, secret, struck] = await Promise.all([
      this.ballotBox.view<Omit<DetailedBallot, keyof Ballot | "secret" | "struck">>(
        "details",
        { id },
        level,
      ),
      ballot.tally && this.ballotBox.view<Ballot["tally"]>("counts", { id }, level),
      this.#sinceRules6<SecretBallot>("secret", { id }, level),
      ballot.tally && this.#sinceRules6<string>("struck", { id }, level),
    ]);
    const { slate } = details.rules;
    const choices = slate ? await this.candidates(slate) : ballot.question.choices;
    return {
      ...ballot,
      ...details,
      tally,
      secret,
      struck: struck ?? "0",
      question: { ...ballot.question, choices },
    };
  }

  /** A slate's names, as far as they have been uploaded. A whole slate is read only once. */
  async candidates(slate: Slate): Promise<string[]> {
    const names =
      this.#slates.get(slate.root) ??
      (await all<string>(this.ballotBox, "candidates", { slate }, "confirmed"));
    if (names.length === slate.candidates) this.#slates.set(slate.root, names);
    return names;
  }

  /** Ballots of earlier releases lack these views. */
  async #sinceRules6<T>(view: string, args: object, level?: Level): Promise<T | null> {
    const hasView = this.ballotBox.methods.some(({ name }) => name === view);
    return hasView ? this.ballotBox.view<T | null>(view, args, level) : null;
  }

  /** The hash of a member's secret vote, or null if they have cast none. */
  tracker(ballot: string, who: Who, level?: Level): Promise<Hex | null> {
    return this.#sinceRules6("tracker", { ballot, who }, level);
  }

  /** A member's whole vote, or null if they have cast none or it is secret. */
  marks(ballot: string, who: Who, level?: Level): Promise<Marks | null> {
    return this.ballotBox.view("marks", { ballot, who }, level);
  }

  /** Null if the treasury offers no cash-outs. */
  cashOutTerms(): Promise<CashOutTerms | null> {
    return this.fund.view("cash_out_terms");
  }

  cashOutsOf(who: Who, level?: Level): Promise<CashOut[]> {
    return all(this.fund, "cash_outs_of", { who }, level);
  }

  /**
   * The amounts of a member's cash-outs that wait for the fund, and so are not in `cashOutsOf` yet.
   * One is null if the node has deleted the block that holds it.
   */
  async waitingCashOuts(member: Address): Promise<(Amount | null)[]> {
    const { calls } = await this.client.openCalls(member);
    const amounts = calls
      .filter(({ contract, method }) => contract === this.address && method === "cash_out")
      .map(async ({ id }) => {
        const signed = await this.client.signedTransaction(id).catch(nullIf(() => true));
        const action = signed?.transaction.action;
        return action?.type === "call" ? action.value : null;
      });
    return Promise.all(amounts);
  }

  /** A call to sign, which hands in `amount` for the bank. It fails unless the terms still have `currency`. */
  prepareCashOut(member: Address, amount: Amount, currency: string): Promise<PreparedCall> {
    return this.fund.prepare(member, "cash_out", { currency }, { value: amount });
  }

  /** A call to sign, which takes back a cash-out that is in no bank run yet. */
  prepareCancelCashOut(member: Address, number: string): Promise<PreparedCall> {
    return this.fund.prepare(member, "cancel_cash_out", { number });
  }

  /** Every ballot, oldest first. */
  ballots(level?: Level): Promise<Ballot[]> {
    return all(this.ballotBox, "ballots", {}, level);
  }

  /** A member's weight and vote, or null if they may not vote. */
  standing(ballot: string, who: Who, level?: Level): Promise<Standing | null> {
    return this.ballotBox.view("standing", { ballot, who }, level);
  }

  /** Whether a member has no standing only because 0.1.0 recorded too little to find their row. */
  standingIsUnknown(ballot: string, who: Who, level?: Level): Promise<boolean> {
    return this.ballotBox.view("standing_is_unknown", { ballot, who }, level);
  }

  /** When the ballot closes: its `closes_ms`, moved by the length of each halt that it fell in. */
  deadline(ballot: string, level?: Level): Promise<string | null> {
    return this.ballotBox.view("deadline", { id: ballot }, level);
  }

  /**
   * A vote to sign, for one choice or for some `Marks`. It `replaces` only the votes with these nonces,
   * by default the key's that stand or wait now, and so no later one however late it arrives.
   */
  async prepareVote(
    voter: Address,
    ballot: string,
    choice: number | Marks,
    replaces?: string[],
  ): Promise<PreparedCall> {
    replaces ??= await this.#earlierVotes(voter, ballot);
    const marks = [choice].flat().sort((one, other) => one - other);
    return this.ballotBox.prepare(voter, "cast_marks", { ballot, marks, replaces });
  }

  /** The same for a `vote` that a `Prover` has sealed. */
  async prepareSecretVote(
    voter: Address,
    ballot: string,
    vote: Hex,
    replaces?: string[],
  ): Promise<PreparedCall> {
    replaces ??= await this.#earlierVotes(voter, ballot);
    return this.ballotBox.prepare(voter, "cast_secret", { ballot, vote, replaces });
  }

  /** A key's vote that stands, and then its latest that wait. */
  async seenVotes(voter: Address, ballot: string): Promise<SeenVote[]> {
    const waiting = await this.#waitingVotes(voter, ballot);
    // The vote will run on the confirmed state, which is known even while the final one is not.
    // Read last, so that a vote which lands meanwhile is not missed.
    const stands = await this.ballotBox
      .view<SeenVote | null>("last_vote", { ballot, who: { Address: voter } }, "confirmed")
      // The simulation fails likewise, and `WouldFail` says why.
      .catch(nullIf((error) => error.code === "call_failed"));
    return [...(stands ? [stands] : []), ...waiting].slice(0, MAX_REPLACED);
  }

  /** Their nonces. It refuses if the connection stalled, and one may have been cast meanwhile. */
  async #earlierVotes(voter: Address, ballot: string): Promise<string[]> {
    const sinceAsked = stopwatch();
    const seen = await this.seenVotes(voter, ballot);
    if (sinceAsked() > PROMPT_MS && seen.length > 0) {
      const [{ height }, { params }] = await Promise.all([
        this.client.openCalls(voter),
        this.client.chain(),
      ]);
      const isRecent = ({ held_height }: SeenVote) =>
        held_height !== "0" &&
        (height - Number(held_height) - 1) * params.block_time_ms < sinceAsked();
      if (seen.some(isRecent)) throw new WouldFail(VOTED_MEANWHILE);
    }
    return seen.map(({ nonce }) => nonce);
  }

  /** The latest first. One that the node cannot show is included, since a name too many is harmless. */
  async #waitingVotes(voter: Address, ballot: string): Promise<SeenVote[]> {
    const { calls, height } = await this.client.openCalls(voter);
    const box = this.ballotBox.info.address;
    const isVote = (method: string) =>
      ["cast_marks", "cast_secret", "cast_vote", "vote", "cast"].includes(method);
    const read = calls
      .filter(({ contract, method }) => contract === box && isVote(method))
      .map(async ({ id, nonce }) => {
        const [signed, info] = await Promise.all([
          this.client.signedTransaction(id).catch(nullIf(() => true)),
          this.client.transaction(id),
        ]);
        const named = (signed?.args as { ballot: string } | null | undefined)?.ballot ?? ballot;
        const held_height = String(info?.waiting?.held_height ?? height);
        return named === ballot ? [{ nonce: String(nonce), held_height }] : [];
      });
    const votes = (await Promise.all(read)).flat();
    return votes.sort((one, other) => Number(other.held_height) - Number(one.held_height));
  }
}

/** For `catch`: turns a refusal that is `expected` into null. */
function nullIf(expected: (refusal: Refused) => boolean): (error: unknown) => null {
  return (error) => {
    if (error instanceof Refused && expected(error)) return null;
    throw error;
  };
}
