// Refusing a transfer to an address that money could never leave.

import type { Action, ContractInfo } from "./api.ts";
import { BadValue, unlessNotFound } from "./errors.ts";
import { signsNothing } from "./key.ts";
import { memberNumber } from "./members.ts";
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
  // A node refuses these too, but a gateway does not pass its reason on.
  if (action.type === "transfer_token" && (info || memberNumber(to) === 0)) {
    const what = info ? "a contract" : "a cooperative's sponsor";
    throw new BadValue(`nothing was sent: ${to} is ${what}, where tokens could be stranded`);
  }
  const part = info && strandsMoney(info);
  if (part) {
    throw new BadValue(`nothing was sent: ${to} is ${part}, so pay the treasury's own address`);
  }
}
