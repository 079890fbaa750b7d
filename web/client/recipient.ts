// Refusing a transfer to an address that money could never leave.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Action, Code, ContractInfo } from "./api.ts";
import { BadValue, unlessNotFound } from "./errors.ts";
import { signsNothing } from "./key.ts";
import type { Transport } from "./transport.ts";

/** What the contract is, if it is a part of a treasury that pays nothing out. */
export function strandsMoney(info: ContractInfo): string | null {
  const has = (name: string) => info.interface?.methods.some((method) => method.name === name);
  if (["load", "loaded_chunks", "former"].every(has)) return "a treasury's register";
  return ["vote", "tally", "standing"].every(has) ? "a treasury's ballots" : null;
}

export async function checkRecipient(
  http: Transport,
  action: Action,
  signal?: AbortSignal,
): Promise<void> {
  if (action.type !== "transfer" && action.type !== "transfer_token") return;
  const { to } = action;
  if (signsNothing(to)) {
    throw new BadValue(`nothing was sent: no key can spend from ${to}, so check the address`);
  }
  const request = { query: { at: "confirmed" }, signal };
  const info = await unlessNotFound(http.request<ContractInfo>(`/v1/contracts/${to}`, request));
  if (info && action.type === "transfer_token") {
    // A gateway shows no code, and itself refuses tokens for a treasury.
    const found = await unlessNotFound(http.request<Code>(`/v1/contracts/${to}/code`, request));
    const names = (name: string) => found?.code.includes(bytesToHex(utf8ToBytes(name))) ?? true;
    if (names("token_transfer") || names("token_burn")) return;
    throw new BadValue(`nothing was sent: ${to} is a contract that cannot spend tokens`);
  }
  const part = info && strandsMoney(info);
  if (part) {
    throw new BadValue(`nothing was sent: ${to} is ${part}, so pay the treasury's own address`);
  }
}
