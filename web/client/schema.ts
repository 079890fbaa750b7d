// Generated from /openapi.json by `npm run schema`. Do not edit.

import type { Genesis, Interface, Json, Params } from "./api.ts";

/** An account. One that was never used has a balance of 0. */
export interface Account {
  /** Its address. */
  address: Address;
  /** Its balance, with every credit that has landed. */
  balance: Amount;
  /** The computation that locks it. */
  computation: Hex | null;
  /** Whether a block has held a transaction that its key signed. */
  has_signed: boolean;
  /** The height described. */
  height: number;
  /** Whether it is a contract with a live computation. */
  locked: boolean;
}

/** One change of a balance. A transaction counts in the block in which it ended. */
export interface AccountEntry {
  /** In base units, with a minus sign if money left. */
  amount: string;
  /** Who is at the other end, if that is one account. */
  counterparty: Address | null;
  /** That block. */
  height: number;
  /** The payment's reference: a transfer's memo, or the text of a call's event `Memo`. */
  memo?: string;
  /** Why the balance changed. */
  reason: Reason;
  /** Its time. */
  time: number;
  /** The transaction, unless the reason is `genesis` or `fees`. */
  transaction: Hex | null;
}

/** A page of all that has changed a balance, the oldest first. */
export interface AccountHistory {
  /** The account. */
  address: Address;
  /** The `cursor` with which to go on, now or at any later time, at any archive. */
  cursor: string;
  /** In answer to `before`, the `before` of the entries that precede these, if there are any. */
  earlier?: string;
  /** The changes, at most 4,096. A transaction's are all on one page, unless it alone has more. */
  entries: AccountEntry[];
  /** The final height described. */
  height: number;
  /** Whether more may follow up to this height. */
  more: boolean;
}

/** The keys of a member's account. */
export interface AccountKeys {
  /** How long such a change waits. */
  delay_ms: Whole;
  /** If the request named an `inviter` whose invitation cannot claim the account, why not. */
  denial: Denial | null;
  /** The `expires` to sign with that turn. */
  expires?: Whole | null;
  /** The last 32 keys that it has lost, which it never takes again. */
  former_keys?: Address[];
  /** The keys whose dispute keeps it frozen. While there are any, it can send nothing. */
  frozen_by?: Address[];
  /** The keys that have ended their side of that dispute, and cannot join it again. */
  given_up_by?: Address[];
  /** The contract that its address names, such as a treasury's register. Null if there is none. */
  guardian: Address | null;
  /** Whether the member has stopped the board from replacing the keys. */
  has_objected: boolean;
  /** The height described. */
  height: number;
  /** The keys that sign for it: none until it is claimed. */
  keys: Address[];
  /** Its number among that contract's members. Number 0 is their sponsor. */
  number: number;
  /**
   * Why it would pay no more: `allowance` if that is what is left of the member's, or `balance` if
   * the sponsor has less. A node of 0.5.0 leaves this out.
   */
  sponsor_limit?: string;
  /** The most fees that its sponsor would pay for it now. */
  sponsorship: Amount;
  /** For each of those, the `turn` that it names in a change of keys. Null before rules 7. */
  turns?: number[] | null;
  /** The changes of those that wait. Any of the keys can object to them. */
  waiting: WaitingChange[];
}

/** The latest blocks that a node has seen confirmed since it started. */
export interface Activity {
  /** Consecutive blocks, oldest first. */
  blocks: BlockActivity[];
  /** The node's confirmed height. */
  height: number;
}

/** An account or a contract: 32 bytes in bech32m, with the prefix `mg`. */
export type Address = string;

/** Money in base units, as decimal digits. */
export type Amount = string;

/** What a passkey's signature covers. The last two fields hold at most 512 bytes together. */
export interface Assertion {
  /** WebAuthn's `authenticatorData`. */
  authenticator_data: Hex;
  /** WebAuthn's `clientDataJSON`. */
  client_data: Hex;
  /** Its compressed point on P-256, and then a byte of salt. */
  passkey: Hex;
}

/** A balance, with what it takes to check it against the genesis. */
export interface BalanceProof {
  /** The account. */
  address: Address;
  /** The balance that the proof shows. */
  balance: Amount;
  /** The votes that make the block final, and with it the state root. */
  certificate: Certificate;
  /** The handovers that lead from the genesis to the certificate's committee, if there are any. */
  handovers?: HandoverProof[];
  /** The final height described. */
  height: number;
  /** The Merkle proof from that root to the balance, in borsh. */
  proof: Hex;
}

/** Many balances at one height. */
export interface Balances {
  /** The balances, in the order asked. */
  balances: Amount[];
  /** The height described. */
  height: number;
  /** The state described. After a fork, one confirmed height can have had two. */
  state_root: Hex;
}

/** A request for many balances. */
export interface BalancesRequest {
  /** The accounts. */
  addresses: Address[];
  /** The height of an earlier reply, to go on reading the same state. */
  height?: number | null;
}

/** What the signer of an order had seen. It counts only while all three still hold. */
export interface Basis {
  /** Stands for the contract's authority, and changes whenever that does. */
  term: Whole;
  /** Rises with each of the signer's orders, withdrawals and cancels that bear on this one. */
  turn: number;
  /** How often the order's subject has been changed. */
  version: number;
}

/** An action that is about to be signed. */
export interface BasisRequest {
  /** What it does. */
  action: Action;
  /** The account that acts. */
  sender: Address;
}

/** One confirmed block. */
export interface BlockActivity {
  /**
   * From its time until this node had it final, by this node's clock. It is null if the block
   * is not final yet, or was so before the node was ready.
   */
  final_after_ms: number | null;
  /** Its height. */
  height: number;
  /** How many calls it put in a line. */
  parked: number;
  /** The id of its leader. */
  producer: number;
  /** How many steps it took. */
  steps: number;
  /** Its time, in milliseconds since 1970. */
  time: number;
  /** How many transactions it included. */
  transactions: number;
}

/** A block and what it did. */
export interface BlockInfo {
  /** The steps that it took. */
  continuations: Continuation[];
  /** Whether it is saved. */
  final: boolean;
  /** Its hash. */
  hash: Hex;
  /** Its height. */
  height: number;
  /** The hash of the block before it. */
  parent: Hex;
  /** The calls that it put in a line. */
  parked: Hex[];
  /** The id of its leader. */
  producer: number;
  /** The round in which it was proposed. */
  round: number;
  /** The root of the state after it. */
  state_root: Hex;
  /** Its time, in milliseconds since 1970. */
  time: number;
  /** The transactions that it included, new and released, in order. */
  transactions: Hex[];
}

/** What a block did. It follows from the block alone, so every node serves the same. */
export interface BlockOutcomes {
  /** The block. */
  block: BlockSummary;
  /** The steps that it took. Of a block's events, only the first lists them. */
  continuations: Continuation[];
  /** The changes of status that it made, in order. */
  outcomes: Outcome[];
  /** The id of its leader. */
  producer: number;
  /**
   * What it held after the nonce was used, in order. Each is a copy or a nonce's loser, and did
   * nothing in this block. A copy may have succeeded earlier: its status tells.
   */
  repeats: Hex[];
}

/** A block with the state that it leads to: the subject of a vote. */
export interface BlockRef {
  /** The block's hash. */
  hash: Hex;
  /** The block's height. */
  height: number;
  /** The block's round. */
  round: number;
  /** The root of the state after the block. */
  state_root: Hex;
}

/** What identifies a block and its state. */
export interface BlockSummary {
  /** Its hash. */
  hash: Hex;
  /** Its height. */
  height: number;
  /** The root of the state after it. */
  state_root: Hex;
  /** Its time, in milliseconds since 1970. */
  time: number;
}

/** A call to run without sending it. Give `input` or `args`, or neither for an empty input. */
export interface CallRequest {
  /** The input as JSON, which the contract's interface turns into bytes. */
  args?: Json;
  /** Who the contract sees as its caller. By default, the address of all zeros. */
  caller?: Address | null;
  /** A new module, to simulate an upgrade to it. `method` is then its migration. */
  code?: Hex | null;
  /** The input as bytes. */
  input?: Hex | null;
  /** The most memory of a simulated call. By default, all that a call can have. */
  max_memory_mib?: number | null;
  /** The units after which it stops. By default, the node's limit. */
  max_units?: Whole | null;
  /** The method. */
  method: string;
  /** Whether a simulation counts its units by function. It is then slower, and has a quarter of the node's limit. */
  profile?: boolean;
  /** The tip of a simulated call. */
  tip?: Amount;
  /** The tokens attached to a simulated call. */
  tokens?: Tokens | null;
  /** The money attached to a simulated call. */
  value?: Amount;
}

/** Votes of one phase on one block. */
export interface Certificate {
  /** What the votes are for. */
  block: BlockRef;
  /** `prepare`, `confirm` or `finalize`. */
  phase: string;
  /** Pairs of a producer's id and its signature. */
  signatures: [number, string][];
}

/** What the next epoch does differently. */
export type ChainChange =
  | {
      /** Gives this producer a seat. */
      add_producer: {
        key: Address;
        name: string;
      };
    }
  | {
      /** Takes its seat from the producer with this key. */
      remove_producer: Address;
    }
  | {
      /** Replaces all the parameters. */
      params: Params;
    }
  | {
      /** Names the account that may make reservations. */
      steward: Address;
    }
  | {
      /** Moves to a later version of the rules, which this release has. */
      rules: {
        release: string;
        rules: number;
      };
    }
  | {
      /** An emergency restart without the producers that have these ids. It cannot be proposed. */
      restart: number[];
    };

/** The producers, parameters and rules of the next block, and the changes to them. */
export interface ChainInfo {
  /** Every change that has been decided, in order. */
  changes: DecidedChange[];
  /** The hash of their committee, which a light client can take as its starting point. */
  committee: Hex;
  /** How many changes have taken effect. */
  epoch: number;
  /** How many of them make a block final, or approve a change. */
  final_quorum: number;
  /** The node's confirmed height. */
  height: number;
  /** The budgets, prices and timing. */
  params: Params;
  /** The producers, in the order of their ids. */
  producers: Seat[];
  /** The proposals that are open. */
  proposals: ProposalInfo[];
  /** The version of the rules. */
  rules: number;
  /** Who may make reservations. */
  steward: Address;
  /** `first`, or the hash of the last restart. */
  timeline: string;
}

/** A step towards a change of the chain. */
export type ChangeStep =
  | {
      change: ChainChange;
      epoch: Whole;
      type: "propose";
    }
  | {
      proposal: Hex;
      type: "approve";
    }
  | {
      proposal: Hex;
      run: Hex;
      type: "ready";
    };

/** A page of a guardian's accounts that have a key. */
export interface Claimed {
  /** The height described. */
  height: number;
  /** The `from` of the next page, if there is one. */
  next?: number | null;
  /** Their numbers, in order. */
  numbers: number[];
  /**
   * The other accounts whose invitations have been voided by number, each with the last block in
   * which that was done. A node of 0.4.0 leaves this out.
   */
  voided?: [number, number][] | null;
}

/** A contract's module. */
export interface Code {
  /** The WebAssembly module. */
  code: Hex;
  /** The height described. */
  height: number;
}

/** A live computation. */
export interface Computation {
  /** The contract that it locks. */
  contract: Address;
  /** The time until it ends, if it uses all that was prepaid and nothing overtakes it. */
  estimate_ms: Whole;
  /** The id of its call. */
  id: Hex;
  /** The units that were prepaid. */
  max_units: Whole;
  /** The memory that it has written, which every node keeps until it ends. */
  memory_bytes: number;
  /** The method that it runs. */
  method: string;
  /** Who sent the call. */
  sender: Address;
  /** The block in which it began. */
  started_height: number;
  /** The number of its latest step. */
  step: number;
  /** The block of its latest step. */
  stepped_height: number;
  /** Its tip per unit. */
  tip: Amount;
  /** The units that it has run for. */
  units: number;
  /** How many calls wait behind it. */
  waiting: number;
}

/** The live computations. */
export interface Computations {
  /** The computations, in the order in which spare units go to them. */
  computations: Computation[];
  /** The height described. */
  height: number;
  /** About how many units a block offers a new computation with that tip. */
  lead_units: number;
  /** The least tip that puts a new computation first. It is 0 while none is live. */
  leading_tip: Amount;
}

/** One step of a computation. */
export interface Continuation {
  /** The hash of the frozen state that it leaves, or null if the computation ends. */
  after: Hex | null;
  /** The hash of the frozen state that the step resumes. */
  before: Hex;
  /** The id of the call that started the computation. */
  computation: Hex;
  /** Counts from 1. */
  step: number;
  /** The units offered. */
  units: number;
}

/** Something that a contract announced. */
export interface ContractEvent {
  contract?: Address;
  /** Its content. */
  data: Hex;
  /** Its name. */
  name: string;
  /** The content as JSON, if the contract's interface describes it. */
  value: Json;
}

/** A page of a contract's final events. */
export interface ContractEvents {
  /** Where to go on, now or at any later time. */
  cursor: string;
  /** The events, oldest first. */
  events: LandedEvent[];
  /** The final height described. */
  height: number;
  /** Whether there may be more now. A page can be short or empty, and still have more after it. */
  more: boolean;
}

/** A contract. */
export interface ContractInfo {
  /** Its address. */
  address: Address;
  /** Who may stop its computations: an account, or a contract whose board then decides. */
  authority?: Address | null;
  /** Its balance. */
  balance: Amount;
  /** Whether other contracts may call it. */
  callable: boolean;
  /** The hash of its module. */
  code_hash: Hex;
  /** The computation that locks it. */
  computation: Hex | null;
  /** Who deployed it. */
  deployer: Address;
  /** The height described. */
  height: number;
  /** Its methods, events and types, if the module describes them. */
  interface: Interface | null;
  /** Whether it has a live computation. */
  locked: boolean;
  /** The contracts whose storage it may read. */
  reads: Address[];
  /** Whether the chain's steward has reserved a place for it. */
  reserved: boolean;
  /** Who may replace its code. It is null if nobody ever can. */
  upgraders: Upgraders | null;
  /** The length of its line. */
  waiting: number;
}

/** A page of the contracts. */
export interface Contracts {
  /** Their addresses, in the order of their bytes. */
  addresses: Address[];
  /** The height described. */
  height: number;
  /** The value of `after` that gives the next page, unless this is the last. */
  next?: Address | null;
}

/** A change that the producers have agreed on. */
export interface DecidedChange {
  /** The change. */
  change: ChainChange;
  /** Whether that restart declared that final blocks may be lost. */
  declares_loss?: boolean;
  /** The epoch that it starts. */
  epoch: number;
  /** The first block that is run under it, or null while it has yet to take effect. */
  first_height: number | null;
  /** The id that its proposal had, or the hash by which an emergency restart is accepted. */
  proposal: Hex;
  /** The timeline that it began, if it is a restart. */
  timeline?: string | null;
}

/** Why an invitation does not work. */
export interface Denial {
  /** `not_invited`, `invitation_used`, `invitation_expired` or `invitation_void`. */
  code: string;
  /** The cause and the remedy, for people. */
  message: string;
}

/** Proof that a producer voted for two different things in one round and phase. */
export interface DoubleVote {
  /** The vote that the node saw first. */
  first: Vote;
  /** The vote that contradicts it. */
  second: Vote;
}

/** The proofs of double votes that a node keeps. */
export interface DoubleVotes {
  /** The proofs. */
  double_votes: DoubleVote[];
  /** The node's confirmed height. */
  height: number;
}

/** What it takes to check one entry of a contract's storage against the genesis. */
export interface EntryProof {
  /** The votes that make the block final, and with it the state root. */
  certificate: Certificate;
  /** The handovers that lead from the genesis to the certificate's committee. */
  handovers: HandoverProof[];
  /** The final height described. */
  height: number;
  /** The Merkle proof from that root to the entry, which it holds, in borsh. */
  proof: Hex;
}

/** The kind of a refusal, for programs. New cases go last, because borsh numbers them. */
export type ErrorCode =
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
  | "nonce_used"
  | "expired"
  | "call_failed"
  | "internal"
  | "in_doubt"
  | "denied"
  | "cannot_change";

/** One message of the event stream. */
export type Event =
  | (BlockSummary & {
      type: "confirmed";
    })
  | (BlockSummary & {
      type: "final";
    })
  | (BlockOutcomes & {
      type: "outcomes";
    });

/** Why a transaction or a simulated call failed. */
export interface Failure {
  /** The cause, for programs, such as `out_of_units` or `nonce_used`. */
  code: string;
  /** The cause and the remedy, for people. It may hold text that a contract chose. */
  message: string;
  /** The contract's functions that were running, innermost first. */
  stack: string[];
  /** The step in which a call failed. Its first run is step 0. */
  step: number | null;
  /** The transaction that used the nonce first. */
  winner: Hex | null;
}

/** What one function's own instructions and calls to the host cost in a simulation. */
export interface FunctionCost {
  /** Its name, or else its number. */
  function: string;
  /** The units, rounded up. */
  units: number;
}

/** The genesis and the names that derive from it. */
export interface GenesisInfo {
  /** The id that every transaction must name. */
  chain: Hex;
  /** The genesis file, with the chain's first parameters under `params`. */
  genesis: Genesis;
  /** The hash of the genesis, which is the hash of block 0. */
  hash: Hex;
  /** The height described, which is 0. */
  height?: number;
}

/** A contract as the guardian of its members' accounts. */
export interface Guardian {
  /** The most that it pays for one member in one period. */
  allowance: Amount;
  /** Each officer, with the number that an `approval` needs under rules 5. Null under rules 4. */
  bases?: [string, number][] | null;
  /** The height described. */
  height: number;
  /** Up to 1,000 of the motions that wait for more approvals, in the order in which they lapse. */
  motions: OpenMotion[];
  /** The `from` of the next page of those, if there is one. */
  next?: Hex | null;
  /** The length of a period. */
  period_ms: Whole;
  /** The account that pays its members' fees. Anyone may send it money. */
  sponsor: Address;
  /** That block's time. */
  time: number;
}

/** Shows which committee follows another. */
export type HandoverProof =
  | {
      /** Makes final a block of the epoch that ends. */
      certificate: Certificate;
      /** The Merkle proof from that block's root to the decision, in borsh. */
      proof: Hex;
    }
  | {
      /** The ids of those who lost their seats. */
      leavers: number[];
      /** The timeline that it began. An emergency restart of 0.4.0 or 0.5.0 began none. */
      timeline?: string;
    };

/** How far a node has come, and how sure it is that the chain has come no further. */
export interface Health {
  /** It lacks nothing that was confirmed longer ago than this. */
  age_ms: number;
  /** Its final height. */
  final_height: number;
  /** Its confirmed height. */
  height: number;
  /** Whether it is anything but current. */
  stale: boolean;
}

/** A hash, id, signature or other bytes, in lower-case hexadecimal. */
export type Hex = string;

/** Which of the chain's blocks a node holds. Each list has the first and last height of its ranges. */
export interface Holdings {
  /** The blocks that it has in full. */
  blocks: number[][];
  /** Those that it lacks, and that its operator has given up. */
  forgotten: number[][];
  /** The final height described. */
  height: number;
  /** How many segments it lacks its share of, but for forgotten ones. */
  lacking_segments: number;
  /** Those that this producer lacks, and that no producer or linked archive can give. */
  missing: number[][];
  /** Whether it is a producer that lacks some of its share, and may yet get it. */
  rebuilding: boolean;
  /** Those of which it has the seal, and a piece or the whole. */
  sealed: number[][];
  /** Those that a final quorum of producers are known to hold in that way. */
  shared: number[][];
}

/** The invitations that one key has signed. */
export interface InvitationBatch {
  /** When they stop working. */
  expires: Whole;
  /** That key. */
  inviter: Address;
  /** Whether the board has voided them. */
  is_void: boolean;
  /** The first and the last number of each range of accounts that they may claim. */
  members: [number, number][];
}

/** A page of a guardian's batches of invitations, in the order of their keys. */
export interface Invitations {
  /** The batches. */
  batches: InvitationBatch[];
  /** The height described. */
  height: number;
  /** The `from` of the next page, if there is one. */
  next?: Address | null;
}

/** What a transaction does. */
export type Action =
  | {
      /** How much. */
      amount: Amount;
      /** A reference of at most 32 bytes, which anyone can read. */
      memo?: string;
      /** The recipient. */
      to: Address;
      type: "transfer";
    }
  | {
      /** How many base units. */
      amount: Amount;
      /** A reference of at most 32 bytes, which anyone can read. */
      memo?: string;
      /** The recipient. */
      to: Address;
      /** The contract that issues the token. */
      token: Address;
      type: "transfer_token";
    }
  | {
      /** The WebAssembly module. */
      code: Hex;
      /** The contracts whose storage it may read. */
      reads: Address[];
      type: "deploy";
      /** Whether its authority may later replace its code. */
      upgradable?: boolean;
    }
  | {
      /** The new module. */
      code: Hex;
      /** The contract. */
      contract: Address;
      /** The migration's input. */
      input: Hex;
      /** The most memory that the migration may have, if that is more than every call has. */
      max_memory_mib?: number | null;
      /** The units to prepay. */
      max_units: Whole;
      /** The migration, which is a method of the new code. An empty name stands for none. */
      method: string;
      /** The hash of the code that it replaces. */
      replaces: Hex;
      /** An addition to the price of each unit. */
      tip: Amount;
      type: "upgrade";
      /** Money for the migration, returned unless one runs and succeeds. */
      value: Amount;
    }
  | {
      /** The contract. */
      contract: Address;
      /** The upgrade's digest, or null to take an approval back. */
      digest: Hex | null;
      type: "approve_upgrade";
    }
  | {
      /** The contract. */
      contract: Address;
      /** The method's input. */
      input: Hex;
      /** The most memory that it may have, if that is more than every call has. */
      max_memory_mib?: number | null;
      /** The units to prepay. */
      max_units: Whole;
      /** The method. */
      method: string;
      /** An addition to the price of each unit. */
      tip: Amount;
      tokens?: Tokens;
      type: "call";
      /** Money for the contract, returned if the call fails. */
      value: Amount;
    }
  | {
      /** The nonce of the transaction to cancel. */
      nonce: Whole;
      type: "cancel";
    }
  | {
      /** The units that it is to have in all. */
      max_units: Whole;
      /** The call's nonce. */
      nonce: Whole;
      /** The tip that it is to pay for each of its units, those already used included. */
      tip: Amount;
      type: "top_up";
    }
  | {
      /** The id of its call. */
      computation: Hex;
      /** The contract that it locks. */
      contract: Address;
      type: "stop";
    }
  | {
      /** The contracts. */
      contracts: Address[];
      type: "reserve";
    }
  | {
      /** Any of its contracts. */
      contract: Address;
      type: "unreserve";
    }
  | {
      /** An account, a contract whose board then decides, or nobody. */
      authority: Address | null;
      /** The contract. */
      contract: Address;
      type: "set_authority";
    }
  | {
      /** The step. */
      step: ChangeStep;
      type: "change";
    }
  | {
      /** The change. */
      change: KeyChange;
      type: "keys";
    }
  | {
      /** Any number approves it, and null revokes. Before rules 6 it must be the officer's in the guardian's `bases`. */
      approval: number | null;
      /** The order. */
      motion: Motion;
      type: "guard";
    };

/** An amount of one token. */
export interface Tokens {
  /** How many base units. */
  amount: Amount;
  /** The contract that issues it. */
  token: Address;
}

/** A signed transaction. The signature covers its id, which is the hash of its borsh form. */
export interface Transaction {
  /** What it does. */
  action: Action;
  assertion?: Assertion;
  basis?: Basis;
  /** The chain that it is meant for. */
  chain: Hex;
  /** The latest time, in milliseconds since 1970, at which a block may first hold it. */
  expires: Whole | null;
  key?: Address;
  max_price?: Amount;
  /** A number that the sender uses once, in any order. */
  nonce: Whole;
  /** The account that acts. */
  sender: Address;
  /** The signer's Ed25519 signature, or a passkey's r and s. */
  signature: Hex;
}

/** What a key does to the keys of the member's account for which it signs. */
export type KeyChange =
  | {
      invitation: Hex;
      inviter: Address;
      key: Address;
      type: "claim";
    }
  | {
      key: Address;
      type: "add";
    }
  | {
      key: Address;
      type: "drop";
    }
  | {
      type: "object";
    }
  | {
      type: "withdraw_objection";
    }
  | {
      key: Address;
      type: "keep";
    }
  | {
      type: "end_dispute";
    };

/** An event, and where it landed. */
export interface LandedEvent {
  /** Its content. */
  data: Hex;
  /** The block in which its call ended. */
  height: number;
  /** Its name. */
  name: string;
  /** Its position among all the events of that call, from 0. */
  number: number;
  /** That call. */
  transaction: Hex;
  /** The content as JSON, if the contract's interface describes it. */
  value: Json;
}

/** How firmly the chain holds a block. */
export type Level = "confirmed" | "final";

/** One contract's line, in short. */
export interface LineSummary {
  /** The computation that locks the contract, if one does. */
  behind: Hex | null;
  /** The contract. */
  contract: Address;
  /** How many calls wait. */
  length: number;
}

/** A page of the contracts that have a line. */
export interface Lines {
  /** The height described. */
  height: number;
  /** The lines, by the contract's address. */
  lines: LineSummary[];
  /** The value of `after` that gives the next page, unless this is the last. */
  next: Address | null;
}

/** An order as it is put to a board. It is carried out at most once. */
export interface Motion {
  /** The contract whose members it concerns, and whose authority decides. */
  guardian: Address;
  /** What is to be done. */
  order: Order;
  /** It lapses unless enough officers have approved it by then. */
  until: Whole;
}

/** What came of an officer's word on a motion. */
export interface MotionCount {
  /** The present officers who approve it. */
  approvals: number;
  /** Whether its order has been carried out, now or earlier. */
  is_done: boolean;
  /** The money that this transaction took back. */
  taken_back: Amount;
  /** If it took any, the officers who approved that. Rules before 6 did not keep them. */
  taken_back_by: Address[];
  /** How many must. */
  threshold: number;
}

/** What has become of a motion. */
export type MotionFate = "pending" | "done" | "revoked" | "lapsed" | "unknown";

/** How far a search for a motion has come. */
export interface MotionSearch {
  /** Set if it is `done` only because another motion has carried out the same order. */
  by_another?: boolean;
  /** What has become of it. Null if the search has not ended. */
  fate: MotionFate | null;
  /** The height described. */
  height: number;
  /** The `from` with which the search then goes on. */
  next: Hex | null;
}

/** Where a sender that counts upward goes on. */
export interface NextNonce {
  /** The height described. */
  height: number;
  /**
   * One more than the highest below 2^32 that a confirmed block has used, or that a transaction
   * pending at this node has. Two programs that share a key can still get the same one.
   */
  nonce: Whole;
}

/** A whole number. It is a string of digits from 2^53 up, and may always be given as one. */
export type Whole = number | string;

/** A call that waits or runs. */
export interface OpenCall {
  /** The contract that it calls. */
  contract: Address;
  /** Its id. */
  id: Hex;
  /** The method. */
  method: string;
  /** Its nonce. */
  nonce: Whole;
  /** `waiting` or `running`. */
  status: TxStatus;
}

/** A page of one sender's open calls. */
export interface OpenCalls {
  /** The calls, by nonce. */
  calls: OpenCall[];
  /** The confirmed height described. */
  height: number;
  /** The value of `after` that gives the next page, unless this is the last. */
  next: Whole | null;
}

/** A motion that waits for more approvals. */
export interface OpenMotion {
  /** The officers who approve it. */
  approvers: Address[];
  /** Its hash. */
  id: Hex;
  /** What an officer signs to approve it. */
  motion: Motion;
  /** Why an approval would fail now, if it would. */
  obstacle?: string | null;
  /** Those who have revoked it, each with a number that their next approval of it can name. */
  revocations: [string, number][];
}

/** What a guardian's board decides about its members' accounts. Each is named by its number. */
export type Order =
  | {
      delay_ms: Whole;
      expires: Whole;
      inviter: Address;
      members: [number, number][];
      type: "invite";
    }
  | {
      inviter: Address;
      type: "void_batch";
    }
  | {
      members: number[];
      type: "void_invitations";
    }
  | {
      key: Address;
      member: number;
      type: "replace_keys";
    }
  | {
      inviter: Address;
      members: number[];
      most?: Amount;
      to: Address;
      type: "take_back";
    }
  | {
      amount: Amount;
      period_ms: Whole;
      type: "set_allowance";
    }
  | {
      most?: Amount;
      to: Address;
      type: "empty_sponsor";
    };

/** What to sign with an order, so that it cannot count late. Both are null for any other action. */
export interface OrderTerms {
  /** The transaction's `basis`. Null before rules 6. */
  basis: Basis | null;
  /** The transaction's `expires`. */
  expires: Whole | null;
  /** The height described. */
  height: number;
}

/** The short form of a transaction's status. */
export interface Outcome {
  /** The fee paid so far. */
  fee: Amount;
  /** Whether it has ended and that is saved. */
  final: boolean;
  /** The transaction. */
  id: Hex;
  /** Where it is in its life. */
  status: TxStatus;
  /** The units charged so far. */
  units: number;
  /**
   * Present and true if a node of release 0.4.0 gives a receipt that nothing but a checksum, or too
   * few producers, vouch for. Later releases give no such receipt.
   */
  unverified?: boolean;
}

/** The outcomes of many transactions. */
export interface Outcomes {
  /** The confirmed height described. */
  height: number;
  /** The outcomes in the order asked, with null for a transaction that is unknown here. */
  outcomes: (Outcome | null)[];
}

/** A request for the outcomes of many transactions. */
export interface OutcomesRequest {
  /** The transactions. */
  ids: Hex[];
}

/** Why a request or a transaction was refused. */
export interface Problem {
  /** The kind, for programs. */
  code: ErrorCode;
  /** Where the history of the refusing node begins, if a transaction ended before that. */
  first_height?: number | null;
  /** The cause and the remedy, for people. */
  message: string;
  /** When to try again, if that can help. */
  retry_after_ms?: number;
}

/** One producer. */
export interface ProducerInfo {
  /** The median of what waits to be sent to each of them. */
  backlog_bytes: number | null;
  /** How far its clock is ahead of the time that the producers keep together. */
  clock_error_ms: number | null;
  /**
   * `healthy`, or else why not: `unreachable`, `recovering`, `behind`, `rebuilding`, `slow`, `split`,
   * `absent` or `unknown`.
   */
  condition: string;
  /** Whether it votes in good time. */
  healthy: boolean;
  /** The last block that it is known to have. */
  height: number | null;
  /** Its number: its place in the genesis, or the next free one when it joined. */
  id: number;
  /** The median of its round trips to the other producers. */
  link_delay_ms: number | null;
  /** Its rounds that the chain has skipped since the node started. */
  missed_turns: number;
  /** What people call it. */
  name: string;
  /** For how long, in each second, its work waits for a processor. */
  processor_wait_ms: number | null;
  /** The last round trip to it. */
  round_trip_ms: number | null;
  /** What of its machine cannot keep up, by its own word: `processor`, `disk` or `link`. */
  strain: string | null;
  /** How long it takes to save a vote. */
  sync_ms: number | null;
  /** How long after a proposal its first vote usually arrives. */
  vote_delay_ms: number | null;
}

/** Every producer's health, and how many more may fail. */
export interface Producers {
  /** The same for blocks being confirmed. */
  block_margin: number;
  /** The node's confirmed height. */
  height: number;
  /**
   * How many more healthy producers may fail with blocks still becoming final. Below 0, too few
   * are healthy already.
   */
  margin: number;
  /** The producers, in the order of their ids. */
  producers: ProducerInfo[];
  /**
   * The node's id, if it is a producer. A follower sees only what the chain shows, and so
   * notices a failure only once that producer's turn has passed.
   */
  seen_by: number | null;
  /** Whether the node is not current itself, so that the fault may be its own. */
  stale: boolean;
}

/** A change that has yet to be decided. */
export interface ProposalInfo {
  /** The producers who approve it. */
  approvals: number[];
  /** The change. */
  change: ChainChange;
  /** Its id, which is a hash of the chain, the epoch and the change. */
  proposal: Hex;
  /** The keys of the nodes that have lately said that they are ready for it. */
  ready: Address[];
  /** How many nodes must be ready: a final quorum of the next committee. */
  ready_needed: number;
  /** When it lapses, in milliseconds since 1970. */
  until: number;
}

/** Why a balance changed. */
export type Reason =
  | "genesis"
  | "fee"
  | "fees"
  | "transfer"
  | "value"
  | "payment"
  | "taken_back"
  | "minted"
  | "burned";

/** A module that a contract once had. */
export interface ReplacedCode {
  /** The WebAssembly module, or null if the contract has not had so many upgrades. */
  code?: Hex | null;
  /** The height described. */
  height: number;
}

/** A producer that has a seat. */
export interface Seat {
  /** Its number, which no other producer ever gets. */
  id: number;
  /** The key that signs its votes and its approvals. */
  key: Address;
  /** What people call it. */
  name: string;
}

/** A transaction that a node knows, as it was sent. */
export interface SignedTransaction {
  /** A call's input as JSON, if the contract's interface describes it. */
  args: Json;
  /** The node's confirmed height. */
  height: number;
  /** The transaction. */
  transaction: Transaction;
}

/** What a call would do if it began now. */
export interface Simulation {
  /** The blocks that it would span with no other computation live. */
  blocks: number;
  /** The blocks that it would span at the present load, with its tip. */
  blocks_now: Whole;
  /**
   * The same if no leader has spare time for it. It is more only for a call that tips or is reserved, on a
   * chain with many `block_units`. A node of 0.5.0 gives none.
   */
  blocks_unextended?: Whole;
  /** How many accounts it would credit. */
  credits: number;
  /** The events that would land. */
  events: ContractEvent[];
  /** Why it would fail. */
  failure: Failure | null;
  /** The fee for its size and those units, tip included. */
  fee: Amount;
  /** The height described. */
  height: number;
  /** The memory to send it with, a margin included, unless every call has enough. */
  max_memory_mib: number | null;
  /** The size that its memory reaches. */
  memory_bytes: number;
  /** How many more would land than a receipt has room for. */
  more_events: number;
  /** The output. */
  output: Hex;
  /** The sum of those credits. */
  paid: Amount;
  /** The first 200 lines that it prints with `debug`. */
  prints: string[];
  /** The 50 dearest functions, if the request asked for a `profile`. */
  profile?: FunctionCost[];
  /** The output as JSON, unless the request gave its input as bytes. */
  result: Json;
  /** The least `max_units` with which it gets this far. */
  units: number;
}

/** What a node knows of itself and the chain. */
export interface Status {
  /** It lacks nothing that was confirmed longer ago than this. */
  age_ms: number;
  /** The id of its chain. */
  chain: Hex;
  /** The latest confirmed block, once the node serves reads. */
  confirmed: BlockSummary | null;
  /** The height of the latest confirmed block. */
  confirmed_height: number;
  /** The latest final block, once the node serves reads. */
  final: BlockSummary | null;
  /** The height of the latest final block. */
  final_height: number;
  /** The oldest block whose transactions it can serve. */
  first_height: number;
  /** The same as `confirmed_height`. */
  height?: number;
  /** How many nodes it is connected to. */
  peers: number;
  /** How many transactions it has accepted that no confirmed block holds yet. */
  pending: number;
  /** Its id as a producer, or null for a follower. */
  producer: number | null;
  /**
   * Whether it is current: it has caught up, and has recent word from a majority. A producer must
   * also have its share of history.
   */
  ready: boolean;
  /** Why it is not healthy: it is not current, or no block has been confirmed for a few slots. */
  reason: string | null;
  /** Whether it is not current. */
  stale: boolean;
  /**
   * Says that the chain's time is in doubt, while the clocks of too few producers bear it out.
   * Blocks may then be dated early or late, which moves deadlines and expiries.
   */
  time_warning: string | null;
  /** The timeline that it has joined: `first`, or the hash of a restart. */
  timeline: string;
  /** The version of its software. */
  version: string;
}

/** What came of one transaction in a list that was sent with `until`. */
export type StatusOrVerdict = TransactionInfo | SubmittedTransaction;

/** How many of a contract's authority have asked to stop its computation. */
export interface StopCount {
  /** Those who have, with this transaction's sender. */
  approvals: number;
  /** The id of the computation's call. */
  computation: Hex;
  /** How many must. If that many have, this transaction ended the computation. */
  threshold: number;
}

/** One transaction, or a list of them. */
export type Submission = Transaction | Transaction[];

/** Any JSON reply to sending transactions. */
export type SubmitReply = StatusOrVerdict[] | TransactionInfo | Submitted;

/** The JSON reply to sending transactions. */
export interface Submitted {
  /** The node's confirmed height. */
  height?: number;
  /** A verdict for each, in the order sent. */
  transactions: SubmittedTransaction[];
}

/** The verdict on one transaction. */
export type SubmittedTransaction = Verdict & {
  /**
   * If it is accepted, how many nodes are known to have it on disk. It is lost if they all lose
   * their disks before it has spread, so keep it until it is final.
   */
  holders?: number | null;
  /** Its id, unless it was too large to have one. */
  id?: Hex | null;
};

/** A token whose balances the ledger keeps. */
export interface Token {
  /** The height described. */
  height: number;
  /** What that has minted and not burned, in base units. */
  supply: Amount;
  /** The contract that issues it. */
  token: Address;
}

/** An account's balance in a token. */
export interface TokenBalance {
  /** The account. */
  address: Address;
  /** Its balance, with every credit that has landed, and without what is attached to its open calls. */
  balance: Amount;
  /** The height described. */
  height: number;
  /** The contract that issues the token. */
  token: Address;
}

/** The whole status of a transaction. */
export interface TransactionInfo {
  /** The contract that it deployed or calls. */
  contract: Address | null;
  /** The block in which it ended. */
  ended_height: number | null;
  /** The events that landed with the call. */
  events: ContractEvent[];
  /** Why it failed. */
  failure: Failure | null;
  /** The fee paid so far. */
  fee: Amount;
  /** Whether it has ended and that is saved. */
  final: boolean;
  /** The confirmed height described. */
  height: number;
  /** Its id. */
  id: Hex;
  /** How many more landed than a receipt has room for. An archive lists them under their contract. */
  more_events?: number;
  motion?: MotionCount;
  /** The nonce that it uses. */
  nonce: Whole;
  /** What the call returned. */
  output: Hex | null;
  payer?: Address;
  /** How far it has run, while it is a live computation. */
  progress: Computation | null;
  /** The part of the prepaid fee that was returned when it ended. */
  refund: Amount;
  /** The output as JSON, if the contract's interface describes it. */
  result: Json;
  /** Who signed it. */
  sender: Address;
  /** The block in which it began to run. */
  started_height: number | null;
  /** Where it is in its life. */
  status: TxStatus;
  /** What came of it, if it is a stop that succeeded. */
  stop?: StopCount | null;
  /** The units charged so far, for its size and its execution. */
  units: number;
  /**
   * Present and true if a node of release 0.4.0 gives a receipt that nothing but a checksum, or too
   * few producers, vouch for. Later releases give no such receipt.
   */
  unverified?: boolean;
  /** Why it waits. */
  waiting: Waiting | null;
}

/** Where a transaction is in its life. */
export type TxStatus = "pending" | "waiting" | "running" | "succeeded" | "failed";

/** A member's approval of one upgrade. */
export interface UpgradeApproval {
  /** The upgrade's digest. */
  digest: Hex;
  /** Who gave it. */
  member: Address;
  /** When it lapses, in milliseconds since 1970. */
  until_ms: number;
}

/** Those who may upgrade a contract: its authority, or the members of that board. */
export interface Upgraders {
  /** Their approvals that count now. */
  approvals: UpgradeApproval[];
  /** The accounts. */
  members: Address[];
  /** How many must agree. The one who sends the upgrade counts. */
  threshold: number;
}

/** What a node did with a transaction that it was sent. */
export type Verdict =
  | {
      verdict: "accepted";
    }
  | {
      verdict: "known";
    }
  | (Problem & {
      verdict: "refused";
    })
  | (Problem & {
      verdict: "unknown";
    });

/** What a view returned. */
export interface View {
  /** The height described. */
  height: number;
  /** The output. */
  output: Hex;
  /** The output as JSON, unless the request gave its input as bytes. */
  result?: Json;
}

/** One producer's signed vote. */
export interface Vote {
  /** What it is for. */
  block: BlockRef;
  /** `prepare`, `confirm` or `finalize`. */
  phase: string;
  /** The producer's signature. */
  signature: Hex;
  /** The producer's id. */
  voter: number;
}

/** Why a call waits, and for how long. */
export interface Waiting {
  /** The computation that locks the contract, if one does. */
  behind: Hex | null;
  /** The contract in whose line it is. */
  contract: Address;
  /** The expected time until it starts. */
  estimate_ms: Whole;
  /** The block that holds it. Nodes before 0.3.0 do not say. */
  held_height: number | null;
  /** The units that it has prepaid, top-ups included. */
  max_units: Whole;
  /** The reason, for people. */
  message: string;
  /** Its place in the line. The next call to run has place 1. */
  place: number;
  /** Its tip per unit. */
  tip: Amount;
}

/** A change of an account's keys that has not taken effect. */
export interface WaitingChange {
  /** The key that asked for `key` to be dropped. If null, the board is making `key` the only one. */
  dropped_by: Address | null;
  /** When it takes effect, unless the chain is halted then. */
  due: Whole;
  /** The key that is to go, or to come. */
  key: Address;
}
