// What a treasury's officers do: read what is proposed, and approve or revoke it.
//
// Everything is read from the confirmed state, on which an approval will run. An approval names the
// proposal's id, which is the hash of the action that the contract would take.

import type { Action, Address, Amount, Hex, Level, Motion, Transaction } from "./api.ts";
import type { Client } from "./client.ts";
import type { Contract } from "./contract.ts";
import { Refused, WouldFail } from "./errors.ts";
import { type Excerpt, type ImportTerms, misfit, PublishedImport } from "./imports.ts";
import type { SigningKey } from "./key.ts";
import { type Basis, isLast, lineAt, type Officers, stands, TRIAL_UNITS } from "./line.ts";
import { strandsMoney } from "./recipient.ts";
import { isSameId, likeList, mayBeRespelt } from "./repeats.ts";
import type { Signer } from "./transaction.ts";
import { pause } from "./transport.ts";
import {
  type Ballot,
  type BallotRules,
  bankedOf,
  type CashOut,
  type CashOutTerms,
  costOf,
  listOf,
  type Member,
  type PaymentOrder,
  type RegisterSummary,
  type Row,
  recipientOf,
  type Secrecy,
  type Treasury,
} from "./treasury.ts";

export type Change =
  | { Add: Member }
  | { Remove: { id: string } }
  | { Leave: { id: string } }
  | { SetShares: { id: string; shares: string } }
  | { Move: { id: string; address: Address } }
  | { MoveBack: { id: string; from: Address; address: Address } }
  | { Retire: { address: Address } }
  | { Restore: { address: Address } }
  | { Link: { id: string | null; old_id: string; old_address: Address } }
  | { Rename: { id: string; new_id: string } }
  | { Correct: { id: string; address: Address } }
  | { Lose: { id: string; address: Address } }
  | { Readmit: { number: string; member: Member } };

export interface Batch {
  first: Hex;
  changes: number;
  revision: string;
  is_whole: boolean;
}

export type Role = "Clerk" | { Registrar: { changes: string; shares: string } };

export type RegisterAction =
  | { Import: ImportTerms }
  | { Amend: Change[] }
  | { SetOfficers: { addresses: Address[]; threshold: number } }
  | { Recover: { to: Address; from_register: Amount; from_ballots: Amount } }
  | { Batch: Batch }
  | { MoveShares: { id: string; from: string; to: string; shares: string } }
  | { Appoint: { address: Address; role: Role | null; after: number } }
  | { OfferCashOuts: { terms: CashOutTerms | null; after: number } }
  | { Reconcile: { timeline: string } }
  | { AppointTrustees: { id: string; trustees: Address[]; threshold: number } };

export type BallotAction =
  | { Open: { id: string; question: Ballot["question"] } }
  | { OpenWith: { id: string; question: Ballot["question"]; rules: BallotRules } }
  | {
      OpenSecret: {
        id: string;
        question: Ballot["question"];
        rules: BallotRules;
        secrecy: Secrecy;
      };
    }
  | { Close: { id: string } }
  | { Withdraw: { id: string } };

/** Something that waits for more approvals. One that the staff made has no approver yet. */
export type Proposal = { id: Hex; approvers: Address[] } & (
  | { part: "fund"; action: { order: PaymentOrder } }
  | { part: "register"; action: RegisterAction }
  | { part: "ballots"; action: BallotAction }
  | { part: "accounts"; action: Motion; revocations: [Address, number][]; obstacle?: string | null }
);

/** The moment whose members and shares a payment or a ballot goes by. */
export interface RecordDate {
  time_ms: string;
  members: string;
  total_shares: string;
}

interface Prospect {
  record: RecordDate;
  is_fixed: boolean;
  moves: string;
  later_moves: string;
}

/** What lies before a new approval. */
export interface Ahead {
  mayBeLast: boolean;
  /** Whether other calls go first. If none does, `mayBeLast` is certain. */
  mustWait: boolean;
  /** The payments that those will try to make, in order. */
  payments: PaymentOrder[];
  /** Whether one of them is a revocation that removes the proposal, or voids this approval. */
  isRevoked: boolean;
}

/** A member's row before and after some changes. It is null where they are no member. */
export interface RowChange {
  id: string;
  before: Member | null;
  after: Member | null;
}

// What an approval prepays. These lie above the commands' closer figures, and the rest is refunded.
const UNITS = { any: 10_400, row: 11, move: 6, laterMove: 30, change: 260, returned: 80 };
/** A payout offers at most this many times the unit price as its tip. */
const TIP_CAP = 10n;
const IDS_PER_VIEW = 500;
/** How many of an import's chunks are signed and sent together. */
const WINDOW_CHUNKS = 1_000;
const UNSEEN =
  "its rows are missing, or are not the ones that it loads. Its proposer must run `marrowgate treasury import` again";

export class Board {
  readonly #client: Client;
  /** The import that was read last. It lapses if the register changes, so the excerpt stays true. */
  #import?: {
    name: string;
    read: Promise<{ published: PublishedImport; excerpt: Excerpt } | null>;
  };

  constructor(
    client: Client,
    readonly treasury: Treasury,
  ) {
    this.#client = client.at("confirmed");
  }

  officers(): Promise<Officers> {
    return view(this.treasury.register, "officers");
  }

  /** Everything that is pending: in the three contracts, and about members' accounts. */
  async proposals(): Promise<Proposal[]> {
    return (await this.allProposals()).live;
  }

  /** Those, and the `dead` payments, whose ids have been paid on other terms. */
  async allProposals(): Promise<{ live: Proposal[]; dead: Proposal[] }> {
    const ofContract = async (part: "fund" | "register" | "ballots") =>
      (await this.listedBy(this.#contract(part))).map((it) => ({ ...it, part }) as Proposal);
    const [{ motions }, { addresses }, ...others] = await Promise.all([
      this.#client.guardian(this.treasury.register.info.address),
      this.officers(),
      ofContract("fund"),
      ofContract("register"),
      ofContract("ballots"),
    ]);
    const ofAccounts = motions.flatMap(({ id, motion, revocations, ...open }): Proposal[] => {
      const approvers = open.approvers.filter((approver) => addresses.includes(approver));
      return approvers.length
        ? [
            {
              part: "accounts",
              id,
              action: motion,
              approvers,
              revocations,
              obstacle: open.obstacle,
            },
          ]
        : [];
    });
    const all = [...others.flat(), ...ofAccounts];
    const isDead = await Promise.all(all.map((it) => this.#isDead(it)));
    return { live: all.filter((_, at) => !isDead[at]), dead: all.filter((_, at) => isDead[at]) };
  }

  /** The proposals that one of the contracts lists as pending, less their `part`. */
  async listedBy(contract: Contract): Promise<Proposal[]> {
    const all: Proposal[] = [];
    for (;;) {
      const page = await view<Proposal[]>(contract, "proposals", { after: all.at(-1)?.id ?? null });
      if (page.length === 0) return all;
      all.push(...page);
    }
  }

  /** What an approval, by `officer` if given, would find once the calls that run or wait before it have ended. */
  async ahead(proposal: Proposal, officer: Address = ""): Promise<Ahead> {
    const officers = await this.officers();
    const suffice = (others: Iterable<Address>) =>
      new Set(others).add(officer).size >= officers.threshold;
    const ahead: Ahead = {
      mayBeLast: suffice(proposal.approvers),
      mustWait: false,
      payments: [],
      isRevoked: false,
    };
    if (proposal.part === "accounts") return ahead;
    const contract = this.#contract(proposal.part);
    const line = await lineAt(this.#client, contract, officers);
    if (line.length === 0) return ahead;
    const listed = await this.listedBy(contract);
    const now = await view<Basis>(contract, "basis");
    const approvers = new Map(listed.map((it) => [it.id, it.approvers]));
    const orders = new Map<Hex, PaymentOrder>();
    const revoked = new Set<string>();
    const removed = new Set<Hex>();
    for (const word of line) {
      const { proposal: id, sender, basis, isRunning } = word;
      const others = approvers.get(id)?.filter((it) => it !== sender) ?? [];
      if (word.method.startsWith("revoke")) {
        if (others.length > 0) approvers.set(id, others);
        else if (approvers.delete(id)) removed.add(id);
        revoked.add(id + sender);
        continue;
      }
      if (word.order) orders.set(id, word.order);
      // This finds even the order of a payout that runs on after its proposal has lapsed.
      const args = { term: (basis ?? now).term, proposal: id };
      const order =
        proposal.part === "fund"
          ? (orders.get(id) ?? (await view<PaymentOrder | undefined>(contract, "order_of", args)))
          : undefined;
      if (!isRunning) {
        const missesItsProposal = word.method.startsWith("approve") && !approvers.has(id);
        if (missesItsProposal || revoked.has(id + sender)) continue;
        if (!(await stands(contract, word, order, now))) continue;
      }
      const decides = isRunning
        ? await isLast(contract, word, approvers.get(id), officers, now)
        : others.length + 1 >= officers.threshold;
      approvers.set(id, officers.addresses.includes(sender) ? [...others, sender] : others);
      removed.delete(id);
      if (decides && order) ahead.payments.push(order);
    }
    ahead.isRevoked = removed.has(proposal.id) || revoked.has(proposal.id + officer);
    // Any call in line may yet be cancelled, and any that seems to have lapsed may count.
    const senders = line.filter(
      (it) => it.proposal === proposal.id && !it.method.startsWith("revoke"),
    );
    const all = [...proposal.approvers, ...senders.map(({ sender }) => sender)];
    const mayBeLast = suffice(all.filter((it) => officers.addresses.includes(it)));
    return { ...ahead, mayBeLast, mustWait: true };
  }

  async #isDead({ part, action }: Proposal): Promise<boolean> {
    return (
      part === "fund" && !!(await view(this.treasury.fund, "payment", { id: action.order.id }))
    );
  }

  /** A list with the count and totals of this one, which is paid or will be before it. */
  async likeList(proposal: Proposal): Promise<{ id: string; isPaid: boolean } | null> {
    if (proposal.part !== "fund" || !listOf(proposal.action.order)) return null;
    // Read first, so that a payout which ends meanwhile is not missed.
    const { payments } = await this.ahead(proposal);
    const paid = (await this.treasury.dividends("confirmed")).map(({ order }) => order);
    const like = likeList(proposal.action.order, [...payments, ...paid]);
    return like ? { id: like.id, isPaid: paid.includes(like) } : null;
  }

  /** What its proposer says that a payment is for. */
  title(order: PaymentOrder): Promise<string | null> {
    return view(this.treasury.fund, "title", { order });
  }

  async recordDate(proposal: Proposal): Promise<RecordDate | null> {
    if (proposal.part === "ballots") {
      return view(this.treasury.ballotBox, "record_date", { action: proposal.action });
    }
    const prospect = proposal.part === "fund" ? await this.#prospect(proposal.action.order) : null;
    return prospect?.is_fixed ? prospect.record : null;
  }

  /** Up to `limit` of the rows that a dividend, a grant or a list would pay. `from` is an earlier `next`. */
  rows(
    order: PaymentOrder,
    from: Address | null,
    limit: number,
  ): Promise<{ items: Row[]; next: Address | null }> {
    return view(this.treasury.fund, "rows_to_pay", { order, from, limit });
  }

  /** The cash-outs that a payment of the kind `Returns` would credit again. */
  returns(hash: Hex): Promise<CashOut[]> {
    return view(this.treasury.fund, "returns", { hash });
  }

  /** The changes of an amendment or a batch, as far as they have been uploaded. */
  async changes(action: RegisterAction): Promise<Change[]> {
    if ("Amend" in action) return action.Amend;
    const all: Change[] = [];
    let first = "Batch" in action ? action.Batch.first : null;
    while (first !== null) {
      type Piece = { changes: Change[]; next: Hex | null };
      const pieces: Piece[] = await view(this.treasury.register, "pieces", { first });
      all.push(...pieces.flatMap(({ changes }) => changes));
      first = pieces.at(-1)?.next ?? null;
    }
    return all;
  }

  /** What `changes` make of each member whom they name. */
  async rowChanges(changes: Change[]): Promise<RowChange[]> {
    return rowsOf(changes, await this.#excerpt(idsOf(changes), []));
  }

  /** The changes of `action`, and their rows. It is null if it is an import whose own are not published. */
  async review(action: RegisterAction): Promise<{ changes: Change[]; rows: RowChange[] } | null> {
    if (!("Import" in action)) {
      const changes = await this.changes(action);
      return { changes, rows: await this.rowChanges(changes) };
    }
    const read = await this.#proposedImport(action.Import);
    const changes = read?.published.chunks.flat() ?? [];
    return read && { changes, rows: rowsOf(changes, read.excerpt) };
  }

  /** The most that the last approver pays besides the approval, in order to load an import. */
  async loadingFee({ action }: Proposal, unitPrice: Amount): Promise<bigint> {
    const read = "Import" in action ? await this.#proposedImport(action.Import) : null;
    return read?.published.maxFee(unitPrice) ?? 0n;
  }

  /** The import that is approved and not wholly loaded, if there is one. */
  async unfinishedImport(level: Level = "confirmed"): Promise<RegisterSummary["import"]> {
    const latest = (await this.treasury.register.view<RegisterSummary>("summary", {}, level))
      .import;
    return latest && latest.loaded < latest.chunks ? latest : null;
  }

  /** Loads what is left of that import, as an officer. It may be interrupted and called again. */
  async finishImport(signer: Signer<SigningKey>): Promise<void> {
    const [{ register }, terms] = [this.treasury, await this.unfinishedImport()];
    if (!terms) return;
    const published = await PublishedImport.read(register, terms);
    if (!published) {
      throw new Error(
        "its rows are not on the chain, so an officer must run `marrowgate treasury import` with the sheet",
      );
    }
    for (const stage of await published.stages()) await this.#sendAll(signer, stage);
    // Until it is final, a fork could undo a chunk, and someone would need the rows again.
    for (; ; await pause(500)) {
      const final = (await register.view<RegisterSummary>("summary", {}, "final")).import;
      const isLater = BigInt(final?.revision ?? -1) >= BigInt(terms.revision);
      if (isLater && final?.loaded === final?.chunks) break;
      if (await this.unfinishedImport()) return;
    }
    await this.#sendAll(signer, published.clearing());
  }

  async #sendAll(signer: Signer<SigningKey>, calls: Iterable<Action>): Promise<void> {
    const window: Transaction[] = [];
    for (const call of calls) {
      window.push(await signer.signAsync(call));
      if (window.length === WINDOW_CHUNKS) await this.#client.sendAll(window.splice(0));
      // A page must go on drawing while it signs.
      else if (window.length % 100 === 0) await pause(0);
    }
    await this.#client.sendAll(window);
  }

  async #proposedImport(terms: ImportTerms) {
    const name = JSON.stringify(terms);
    const read = async () => {
      const published = await PublishedImport.read(this.treasury.register, terms);
      const changes = published?.chunks.flat() ?? [];
      const addresses = changes.flatMap((change) => Object.values(change)[0].address ?? []);
      return published && { published, excerpt: await this.#excerpt(idsOf(changes), addresses) };
    };
    if (this.#import?.name !== name) this.#import = { name, read: read() };
    let found = null;
    try {
      found = await this.#import.read;
      return found;
    } finally {
      if (!found) this.#import = undefined;
    }
  }

  async #excerpt(ids: string[], addresses: Address[]): Promise<Excerpt> {
    const all: Excerpt = { members: [], former: [] };
    for (let start = 0; start < Math.max(ids.length, addresses.length); start += IDS_PER_VIEW) {
      const part = (list: string[]) => list.slice(start, start + IDS_PER_VIEW);
      const asked = { ids: part(ids), addresses: part(addresses) };
      const { members, former } = await view<Excerpt>(this.treasury.register, "excerpt", asked);
      all.members.push(...members);
      all.former.push(...former);
    }
    return all;
  }

  /** What the register would be once `action` is taken. It throws `Refused` if that would fail. */
  rehearse(action: RegisterAction): Promise<RegisterSummary> {
    return view(this.treasury.register, "rehearse", { action, registrar: null });
  }

  /** Why `officer` should not approve this now: it would fail, or could lose money. */
  async obstacle(proposal: Proposal, officer: Address): Promise<string | null> {
    const failure = await this.#failure(proposal, officer);
    if (failure) return failure;
    if (proposal.part === "fund") {
      const to = recipientOf(proposal.action.order);
      return this.#strands(to ? [to] : []);
    }
    if (proposal.part !== "register") return null;
    const { action } = proposal;
    if ("Import" in action) {
      const read = await this.#proposedImport(action.Import);
      const fault = read ? misfit(read.published.chunks, read.excerpt) : UNSEEN;
      if (fault) return fault;
    }
    if ("Recover" in action) return this.#strands([action.Recover.to]);
    try {
      await this.rehearse(action);
    } catch (error) {
      if (error instanceof Refused && error.code === "call_failed") return error.message;
      throw error;
    }
    if ("SetOfficers" in action) return this.#unproven(action.SetOfficers, officer);
    const rows = (await this.review(action))?.rows ?? [];
    const arriving = rows.filter(({ before, after }) => after && after.address !== before?.address);
    if (
      arriving.some(({ before }) => before) &&
      (await this.#client.account(this.treasury.address)).locked
    ) {
      return "a payout is running, and would still pay the old addresses. Wait for it to end, or stop it if a key is lost";
    }
    return this.#strands(arriving.flatMap(({ after }) => after?.address ?? []));
  }

  /** What an approval would fail with, short of what the register makes of its changes. */
  async #failure(proposal: Proposal, officer: Address): Promise<string | null> {
    if (proposal.part === "accounts") return proposal.obstacle ?? null;
    const { mayBeLast, payments, isRevoked } = await this.ahead(proposal, officer);
    if (isRevoked) return "a revocation waits in line before it, and would make it fail";
    if (proposal.part === "register") return null;
    if (await this.#isDead(proposal)) return "its id has been paid";
    if (proposal.part === "fund" && bankedOf(proposal.action.order))
      return "only `marrowgate treasury approve` can check a payout by bank, or its returns, against your records";
    const contract = this.#contract(proposal.part);
    const args = { proposal: proposal.id, basis: await view(contract, "basis") };
    // A whole simulation would run the payout.
    const isPayout = proposal.part === "fund" && !!(await this.recordDate(proposal));
    const limit = isPayout ? { max_units: TRIAL_UNITS } : {};
    const { failure, result } = await contract.simulate(officer, "approve_on", args, limit);
    if (result && typeof result === "object" && "AlreadyDone" in result)
      return "another proposal has settled this already, so an approval would do nothing";
    if (failure && !(isPayout && failure.code === "out_of_units")) return failure.message;
    if (proposal.part !== "fund") return null;
    const { order } = proposal.action;
    const paid = (await this.treasury.payments("confirmed")).map((it) => it.order);
    const old = mayBeRespelt(order, [...payments, ...paid]);
    if (old)
      return `it may repeat the payment “${old.id}”, which has the same terms. Only \`marrowgate treasury approve\` can compare these ids, so approve it with that`;
    return this.#hindrance(order, payments, mayBeLast);
  }

  /** Why an approval of `order` would fail after the `earlier` payments. Only the last one needs the money. */
  async #hindrance(
    order: PaymentOrder,
    earlier: PaymentOrder[],
    mayBeLast: boolean,
  ): Promise<string | null> {
    const [{ balance }, kept, pots] = await Promise.all([
      this.#client.account(this.treasury.address),
      this.treasury.setAside("confirmed"),
      this.treasury.pots("confirmed"),
    ]);
    const cost = async (it: PaymentOrder) => {
      if (typeof it.kind === "object" && ("Draw" in it.kind || "Release" in it.kind)) return 0n;
      const due = bankedOf(it)?.due;
      if (typeof due === "object" && "Returned" in due)
        return BigInt(it.amount) - BigInt(due.Returned.from_pot);
      // What a list holds back goes into the pots, and so must be there too.
      if (pots && listOf(it)) return BigInt(it.amount);
      const whole = costOf(
        it,
        it.kind === "Grant" ? (await this.#prospect(it)).record.members : "0",
      );
      const isReturn = typeof it.kind === "object" && "Returns" in it.kind;
      // A return's coins may be among those that are set aside.
      return isReturn ? (whole > BigInt(kept) ? whole - BigInt(kept) : 0n) : whole;
    };
    const free = BigInt(balance) - BigInt(kept) - BigInt(pots?.total ?? 0);
    let left = free > 0n ? free : 0n;
    const made: string[] = [];
    const twinOf = ({ id }: PaymentOrder) => made.find((it) => isSameId(it, id));
    for (const it of earlier) {
      // Asked after the balance was read, so that a payment which lands now counts only once.
      if (twinOf(it) || (await view(this.treasury.fund, "payment", { id: it.id }))) continue;
      const amount = await cost(it);
      if (amount > left) continue;
      left -= amount;
      if (typeof it.kind === "object" && "Release" in it.kind) left += BigInt(it.amount);
      made.push(it.id);
    }
    const twin = twinOf(order);
    if (twin && twin !== order.id)
      return `its id looks like “${twin}”, which is approved already, and is being paid`;
    if (!mayBeLast) return null;
    if (twin) return "a payment with its id is approved already, and is under way";
    if ((await cost(order)) <= left) return null;
    const beside = made.length
      ? "the payments that are under way"
      : "what is set aside for cash-outs";
    return `the treasury holds too little beside ${beside}: transfer more to it first`;
  }

  /** What `officer` signs to approve. It lapses if what it depends on changes from now on. */
  async approval(proposal: Proposal, officer: Address): Promise<Action> {
    if (proposal.part === "accounts") {
      const { bases } = await this.#client.guardian(proposal.action.guardian);
      const approval = (bases ?? proposal.revocations).find(([who]) => who === officer)?.[1] ?? 0;
      return { type: "guard", motion: proposal.action, approval };
    }
    const contract = this.#contract(proposal.part);
    const args = { proposal: proposal.id, basis: await view(contract, "basis") };
    const work = await this.#work(proposal);
    const tip = work > 0 && !contract.info.reserved ? await this.#leadingTip() : "0";
    return contract.call("approve_on", args, UNITS.any + work, { tip });
  }

  /** What takes back the signer's approval, or removes a proposal that nobody approves. */
  revocation(proposal: Proposal): Action {
    if (proposal.part === "accounts")
      return { type: "guard", motion: proposal.action, approval: null };
    return this.#contract(proposal.part).call("revoke_all", { proposal: proposal.id }, UNITS.any);
  }

  /** The second call of an approved recovery, which moves the ballots' part. Null if none is due. */
  async restOfRecovery(officer: Address): Promise<Action | null> {
    const { ballotBox } = this.treasury;
    if ((await this.#client.account(ballotBox.info.address)).balance === "0") return null;
    try {
      return (await ballotBox.prepare(officer, "recover", {})).action;
    } catch (error) {
      if (error instanceof WouldFail) return null;
      throw error;
    }
  }

  /** The units of the loop that the last approval runs. */
  async #work(proposal: Proposal): Promise<number> {
    if (proposal.part === "register" && "Batch" in proposal.action) {
      return proposal.action.Batch.changes * UNITS.change;
    }
    if (proposal.part !== "fund") return 0;
    const { order } = proposal.action;
    if (typeof order.kind === "object" && "Returns" in order.kind) {
      return order.kind.Returns.count * UNITS.returned;
    }
    const { record, is_fixed, moves, later_moves } = await this.#prospect(order);
    const rows = is_fixed ? Number(listOf(order)?.rows ?? record.members) : 0;
    const atMost = (count: string) => Math.min(Number(count), rows);
    return rows * UNITS.row + atMost(moves) * UNITS.move + atMost(later_moves) * UNITS.laterMove;
  }

  async #leadingTip(): Promise<Amount> {
    const [{ leading_tip }, { params }] = await Promise.all([
      this.#client.computations(),
      this.#client.chain(),
    ]);
    const [leading, cap] = [BigInt(leading_tip) || 1n, BigInt(params.unit_price) * TIP_CAP];
    return String(leading < cap ? leading : cap);
  }

  async #unproven(board: Officers, officer: Address): Promise<string | null> {
    const isProven = async (address: Address) =>
      address === officer || (await this.#client.account(address)).has_signed;
    const proven = (await Promise.all(board.addresses.map(isProven))).filter(Boolean).length;
    return proven < board.threshold
      ? "this board could not act without a key that has never signed a transaction. Have each new officer send any transfer first"
      : null;
  }

  async #strands(addresses: Address[]): Promise<string | null> {
    const wanted = new Set(addresses);
    // One list of the chain's contracts is shorter than a look-up for each of a thousand joiners.
    const contracts = wanted.size > 1 ? await this.#client.contracts() : addresses;
    for (const address of contracts.filter((contract) => wanted.has(contract))) {
      const contract = await this.#client.contract(address);
      const what = contract && strandsMoney(contract.info);
      if (what) return `${address} is ${what}, and money that is paid to it is stranded`;
    }
    return null;
  }

  #prospect(order: PaymentOrder): Promise<Prospect> {
    return view(this.treasury.fund, "prospect", { order });
  }

  #contract(part: "fund" | "register" | "ballots"): Contract {
    return this.treasury[part === "ballots" ? "ballotBox" : part];
  }
}

function view<T>(contract: Contract, method: string, args: object = {}): Promise<T> {
  return contract.view(method, args, "confirmed");
}

const idsOf = (changes: Change[]) => [...new Set(changes.flatMap((it) => memberOf(it) ?? []))];

function rowsOf(changes: Change[], { members }: Excerpt): RowChange[] {
  const before = new Map(members.map((member) => [member.id, member]));
  const after = new Map(before);
  for (const change of changes) {
    const [id, fields] = [memberOf(change), Object.values(change)[0]];
    if (id === null) continue;
    if ("Remove" in change || "Leave" in change) after.delete(id);
    else if ("Readmit" in change) after.set(id, change.Readmit.member);
    else after.set(id, { ...after.get(id), ...fields });
  }
  const row = (id: string) => ({
    id,
    before: before.get(id) ?? null,
    after: after.get(id) ?? null,
  });
  return idsOf(changes).map(row);
}

/** The id of the member whose row a change writes, unless it concerns only an id, an address or the past. */
export function memberOf(change: Change): string | null {
  if ("Retire" in change || "Restore" in change || "Link" in change) return null;
  if ("Rename" in change || "Lose" in change) return null;
  if ("Readmit" in change) return change.Readmit.member.id;
  return Object.values(change)[0]?.id ?? null;
}
