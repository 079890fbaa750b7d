// The JSON of the HTTP API: the generated types, and those that `/openapi.json` does not spell out.

import type { Action, Address, Amount, HandoverProof, Transaction } from "./schema.ts";

export type * from "./schema.ts";

export type Json = null | boolean | number | string | Json[] | { [key: string]: Json };

export type Call = Extract<Action, { type: "call" }>;
export type Upgrade = Extract<Action, { type: "upgrade" }>;
export type FinalDecision = Extract<HandoverProof, { proof: unknown }>;
/** The id covers only whether it has an `assertion`, and not what that holds. */
export type Body = Omit<Transaction, "signature">;
/** A transaction fails unless these hold in the block that first holds it. They need rules 6. */
export type Conditions = Pick<Transaction, "basis" | "max_price">;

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
