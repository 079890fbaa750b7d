// The JSON of the HTTP API. `/openapi.json` describes each field.

/** 32 bytes in bech32m, with the prefix `mg`. */
export type Address = string;
/** Base units, as decimal digits. */
export type Amount = string;
/** Bytes in hexadecimal. */
export type Hex = string;
/** A number that a sender chooses, or that follows from one. From 2^53 up it is a decimal string. */
export type Whole = number | string;
export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };
export type Level = "confirmed" | "final";

export interface Problem {
  code:
    | "not_ready"
    | "busy"
    | "not_found"
    | "history_unavailable"
    | "bad_request"
    | "too_large"
    | "bad_signature"
    | "wrong_chain"
    | "bad_module"
    | "cannot_pay"
    | "cannot_change"
    | "nonce_used"
    | "expired"
    | "call_failed"
    | "internal"
    | "denied"
    | "in_doubt";
  message: string;
  retry_after_ms?: number;
}

export interface Params {
  block_time_ms: number;
  block_units: number;
  step_units: number;
  max_live: number;
  step_gap_blocks: number;
  ordinary_units: number;
  max_memory_bytes: number;
  unit_price: Amount;
  decimals: number;
  final_quorum?: number | null;
}

export interface Genesis {
  name: string;
  time: number;
  params: Params;
  fee_account: Address;
  producers: { name: string; key: Address }[];
  allocations: { address: Address; balance: Amount }[];
  /** The rules of the first block. A genesis of release 0.4.0 or earlier names none. */
  rules?: number | null;
}

export interface BlockSummary {
  height: number;
  hash: Hex;
  state_root: Hex;
  time: number;
}

export interface Status {
  /** It has caught up, and has recent word from a majority of the producers. */
  ready: boolean;
  stale: boolean;
  /** It lacks nothing that was confirmed longer ago than this. */
  age_ms: Whole;
  /** Why it is not healthy, if it is not. */
  reason: string | null;
  /** Says that the chain's time is in doubt, so that blocks may be dated early or late. */
  time_warning: string | null;
  chain: Hex;
  /** `first`, or the hash of the restart that the node has joined. */
  timeline: string;
  version: string;
  producer: number | null;
  confirmed_height: number;
  final_height: number;
  confirmed: BlockSummary | null;
  final: BlockSummary | null;
  first_height: number;
  peers: number;
  pending: number;
}

export interface BlockInfo extends BlockSummary {
  parent: Hex;
  round: number;
  producer: number;
  final: boolean;
  transactions: Hex[];
  parked: Hex[];
  continuations: {
    computation: Hex;
    step: number;
    units: number;
    before: Hex;
    after: Hex | null;
  }[];
}

export interface BlockActivity {
  height: number;
  time: number;
  producer: number;
  transactions: number;
  parked: number;
  steps: number;
  final_after_ms: number | null;
}

export interface Activity {
  height: number;
  blocks: BlockActivity[];
}

export interface ProducerInfo {
  id: number;
  name: string;
  healthy: boolean;
  /** `healthy`, or else why not. */
  condition: string;
  height: number | null;
  missed_turns: number;
  vote_delay_ms: number | null;
  round_trip_ms: number | null;
  clock_error_ms: number | null;
  /** What of its machine cannot keep up, by its own word: `processor`, `disk` or `link`. */
  strain: string | null;
  sync_ms: number | null;
  /** For how long, in each second, its work waits for a processor. */
  processor_wait_ms: number | null;
  link_delay_ms: number | null;
  backlog_bytes: number | null;
}

export interface Producers {
  height: number;
  /** The producer whose view this is, or null for a follower's. */
  seen_by: number | null;
  stale: boolean;
  /** How many more may fail before finality stops. */
  margin: number;
  /** How many more may fail before blocks stop. */
  block_margin: number;
  producers: ProducerInfo[];
}

export interface Account {
  height: number;
  address: Address;
  balance: Amount;
  has_signed: boolean;
  locked: boolean;
  computation: Hex | null;
}

export interface Certificate {
  phase: string;
  block: { round: number; height: number; hash: Hex; state_root: Hex };
  signatures: [number, Hex][];
}

export interface BalanceProof {
  height: number;
  address: Address;
  balance: Amount;
  certificate: Certificate;
  proof: Hex;
  /** They lead from the genesis to the certificate's committee, if that has changed. */
  handovers?: HandoverProof[];
}

export interface FinalDecision {
  certificate: Certificate;
  proof: Hex;
}

/** A change that was made final, or a restart without the producers with these ids. */
export type HandoverProof = FinalDecision | { leavers: number[]; timeline?: Hex };

export type ChainChange =
  | { add_producer: { name: string; key: Address } }
  | { remove_producer: Address }
  | { params: Params }
  | { steward: Address }
  | { restart: number[] }
  | { rules: { rules: number; release: string } };

/** The producers, parameters and rules of the next block, and the changes to them. */
export interface ChainInfo {
  height: number;
  epoch: number;
  rules: number;
  params: Params;
  steward: Address;
  producers: { id: number; name: string; key: Address }[];
  final_quorum: number;
  /** Its hash, which a light client can take as its starting point. */
  committee: Hex;
  /** `first`, or the hash of the last restart. */
  timeline: string;
  /** For a restart, `proposal` is the hash of its committee. */
  changes: { proposal: Hex; epoch: number; change: ChainChange; first_height: number | null }[];
  proposals: {
    proposal: Hex;
    change: ChainChange;
    until: number;
    approvals: number[];
    ready: Address[];
    ready_needed: number;
  }[];
}

export interface Call {
  type: "call";
  contract: Address;
  method: string;
  input: Hex;
  value: Amount;
  max_units: Whole;
  tip: Amount;
  /** The most memory that it may have, if that is more than every call has. */
  max_memory_mib?: number;
}

/** Its call is the migration, a method of the new code. An empty name stands for none. */
export interface Upgrade extends Omit<Call, "type" | "max_memory_mib"> {
  type: "upgrade";
  /** The hash of the code that it replaces. */
  replaces: Hex;
  code: Hex;
  max_memory_mib: number | null;
}

export interface AccountKeys {
  height: number;
  /** The contract that its address names, such as a treasury's register. */
  guardian: Address | null;
  number: number;
  /** None until it is claimed. */
  keys: Address[];
  waiting: WaitingChange[];
  delay_ms: Whole;
  has_objected: boolean;
  /** The keys whose dispute keeps it frozen. A node of 0.4.0 leaves this and the next two out. */
  frozen_by?: Address[];
  /** The keys that have ended their side of that dispute, and cannot join it again. */
  given_up_by?: Address[];
  /** The last 32 keys that it has lost, which it never takes again. */
  former_keys?: Address[];
  /** The most fees that its sponsor would pay for it now. */
  sponsorship: Amount;
  /** Whether the member's allowance or the sponsor's balance sets that. A node of 0.5.0 leaves it out. */
  sponsor_limit?: "allowance" | "balance";
  /** Why the invitation that the request asked about cannot claim it. */
  denial: { code: string; message: string } | null;
}

export interface WaitingChange {
  /** The key that asked for `key` to be dropped. If null, the board is making `key` the only one. */
  dropped_by: Address | null;
  key: Address;
  due: Whole;
}

export interface Guardian {
  height: number;
  time: number;
  sponsor: Address;
  allowance: Amount;
  period_ms: Whole;
  /** Each officer, with the number that an approval names if they sign it now. Rules 4 have none. */
  bases?: [Address, number][] | null;
  motions: {
    id: Hex;
    motion: Motion;
    approvers: Address[];
    revocations: [Address, number][];
    /** Why an approval would fail now, if it would. */
    obstacle?: string | null;
  }[];
}

/** What has become of a motion. It is `unknown` if no block has recorded it. */
export type MotionFate = "pending" | "done" | "revoked" | "lapsed" | "unknown";

export interface MotionSearch {
  fate: MotionFate | null;
  /** Set if it is `done` only because another motion has carried out the same order. */
  by_another?: boolean;
  next: Hex | null;
}

export interface AccountHistory {
  height: number;
  address: Address;
  entries: AccountEntry[];
  /** Where to go on, now or at any later time. */
  cursor: string;
  more: boolean;
  /** In answer to `before`, the `before` of the entries that precede these, if there are any. */
  earlier?: string;
}

export interface AccountEntry {
  height: number;
  time: number;
  transaction: Hex | null;
  reason: "genesis" | "fee" | "fees" | "transfer" | "value" | "payment" | "taken_back";
  /** In base units, with a minus sign if money left. */
  amount: string;
  counterparty: Address | null;
  memo?: string;
}

export type KeyChange =
  | { type: "claim"; inviter: Address; invitation: Hex; key: Address }
  | { type: "add" | "drop" | "keep"; key: Address }
  | { type: "object" | "withdraw_objection" | "end_dispute" };

/** It names each account by its number. */
export type Order =
  | {
      type: "invite";
      inviter: Address;
      members: [number, number][];
      expires: Whole;
      delay_ms: Whole;
    }
  | { type: "void_batch"; inviter: Address }
  | { type: "void_invitations"; members: number[] }
  | { type: "replace_keys"; member: number; key: Address }
  | { type: "take_back"; inviter: Address; members: number[]; to: Address; most?: Amount }
  | { type: "set_allowance"; amount: Amount; period_ms: Whole }
  | { type: "empty_sponsor"; to: Address; most?: Amount };

export interface Motion {
  guardian: Address;
  until: Whole;
  order: Order;
}

export type Action =
  | { type: "transfer"; to: Address; amount: Amount; memo?: string }
  | { type: "keys"; change: KeyChange }
  | { type: "guard"; motion: Motion; approval: number | null }
  | { type: "deploy"; code: Hex; reads: Address[]; upgradable?: boolean }
  | Upgrade
  | { type: "approve_upgrade"; contract: Address; digest: Hex | null }
  | Call
  | { type: "cancel"; nonce: Whole }
  | { type: "top_up"; nonce: Whole; max_units: Whole; tip: Amount }
  | { type: "stop"; contract: Address; computation: Hex }
  | { type: "reserve"; contracts: Address[] }
  | { type: "unreserve"; contract: Address }
  | { type: "set_authority"; contract: Address; authority: Address | null };

/** What the signer of an order had seen. It counts only while all three still hold. */
export interface Basis {
  turn: number;
  term: Whole;
  version: number;
}

/** What to sign with an order, so that it cannot count late. */
export interface OrderTerms {
  height: number;
  basis: Basis | null;
  expires: Whole | null;
}

/** A transaction fails unless these hold in the block that first holds it. They need rules 6. */
export interface Conditions {
  /** Every upgrade, stop and approval needs one. */
  basis?: Basis;
  /** The highest unit price that it pays. */
  max_price?: Amount;
}

export interface Body extends Conditions {
  chain: Hex;
  sender: Address;
  nonce: Whole;
  expires: Whole | null;
  /** The key that signs, if the sender is a member's account. */
  key?: Address;
  /** Present if the signer is a passkey. The id covers only that, and not what it holds. */
  assertion?: Assertion;
  action: Action;
}

export interface Assertion {
  /** Its compressed point on P-256, and then a byte of salt. */
  passkey: Hex;
  authenticator_data: Hex;
  client_data: Hex;
}

export interface Transaction extends Body {
  signature: Hex;
}

export interface SignedTransaction {
  height: number;
  transaction: Transaction;
  args: Json;
}

export interface Failure {
  code: string;
  message: string;
  winner: Hex | null;
  step: number | null;
  stack: string[];
}

export interface ContractEvent {
  /** The contract that made it, unless that is the one that the transaction called. */
  contract?: Address;
  name: string;
  data: Hex;
  value: Json;
}

export interface Computation {
  id: Hex;
  contract: Address;
  sender: Address;
  method: string;
  started_height: number;
  stepped_height: number;
  step: number;
  units: number;
  max_units: Whole;
  tip: Amount;
  memory_bytes: number;
  waiting: number;
  estimate_ms: Whole;
}

export interface Computations {
  height: number;
  computations: Computation[];
  leading_tip: Amount;
  lead_units: number;
}

export interface Lines {
  height: number;
  lines: { contract: Address; length: number; behind: Hex | null }[];
  next: Address | null;
}

export interface OpenCalls {
  height: number;
  calls: {
    id: Hex;
    nonce: Whole;
    status: "waiting" | "running";
    contract: Address;
    method: string;
  }[];
  next: Whole | null;
}

export interface Waiting {
  contract: Address;
  behind: Hex | null;
  held_height: number | null;
  place: number;
  /** With its top-ups, as is `tip`. */
  max_units: Whole;
  tip: Amount;
  estimate_ms: Whole;
  message: string;
}

export interface TransactionInfo {
  id: Hex;
  height: number;
  status: "pending" | "waiting" | "running" | "succeeded" | "failed";
  final: boolean;
  sender: Address;
  nonce: Whole;
  units: number;
  fee: Amount;
  refund: Amount;
  /** Who paid the fee, if that was not the sender. */
  payer?: Address;
  /** What came of an officer's word on a motion. `is_done` holds too if it was carried out earlier. */
  motion?: {
    is_done: boolean;
    approvals: number;
    threshold: number;
    taken_back: Amount;
    taken_back_by: Address[];
  };
  started_height: number | null;
  ended_height: number | null;
  waiting: Waiting | null;
  progress: Computation | null;
  failure: Failure | null;
  contract: Address | null;
  output: Hex | null;
  result: Json;
  events: ContractEvent[];
}

/** A page of a contract's final events. It can be short or empty, and still have `more` after it. */
export interface ContractEvents {
  height: number;
  events: (ContractEvent & { height: number; transaction: Hex; number: number })[];
  /** Where to go on, now or at any later time. */
  cursor: string;
  more: boolean;
}

export interface Simulation {
  more_events: number;
  prints: string[];
  height: number;
  output: Hex;
  result: Json;
  failure: Failure | null;
  events: ContractEvent[];
  units: number;
  memory_bytes: number;
  max_memory_mib: number | null;
  fee: Amount;
  blocks: number;
  blocks_now: number;
  credits: number;
  paid: Amount;
}

export interface ContractInfo {
  height: number;
  address: Address;
  deployer: Address;
  code_hash: Hex;
  /** Whether other contracts may call it. */
  callable: boolean;
  /** Who may replace its code. It is null if nobody ever can. */
  upgraders: {
    members: Address[];
    threshold: number;
    approvals: { member: Address; digest: Hex; until_ms: number }[];
  } | null;
  /** Whether it has a reserved place among the long calls. */
  reserved: boolean;
  reads: Address[];
  balance: Amount;
  locked: boolean;
  computation: Hex | null;
  waiting: number;
  interface: Interface | null;
}

/** What a module says that it offers. */
export interface Interface {
  version: number;
  methods: Method[];
  events: Field[];
}

export interface Method {
  name: string;
  kind: "call" | "view" | "migration";
  inputs: Field[];
  output: Type;
}

export interface Field {
  name: string;
  type: Type;
}

export type IntegerType = `${"u" | "i"}${8 | 16 | 32 | 64 | 128}`;

export type Type =
  | IntegerType
  | "unit"
  | "bool"
  | "string"
  | "bytes"
  | "address"
  | "amount"
  | { fixed_bytes: number }
  | { list: Type }
  | { option: Type }
  | { tuple: Type[] }
  | { struct: Field[] }
  | { enum: Field[] };
