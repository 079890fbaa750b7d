// The calls that run or wait at a treasury's contracts, which their state does not show yet.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encodeValue } from "./abi.ts";
import { addressBytes } from "./address.ts";
import type { Address, Hex, Whole } from "./api.ts";
import { integer, join } from "./borsh.ts";
import type { Client } from "./client.ts";
import type { Contract } from "./contract.ts";
import type { PaymentOrder } from "./treasury.ts";

export interface Officers {
  addresses: Address[];
  threshold: number;
}

/** What an approval names, so that it lapses if that changes. */
export interface Basis {
  revision: Whole;
  term: number;
  cancels: number;
  revocations: number;
}

/** A call that proposes, approves or revokes. */
export interface Word {
  id: Hex;
  sender: Address;
  method: string;
  proposal: Hex;
  /** A payment's order, if the call gives it in full. */
  order?: PaymentOrder;
  basis?: Basis;
  args: object;
}

/** A word that runs or waits. */
export interface InLine extends Word {
  isRunning: boolean;
  nonce: Whole;
  /** The block since which it has waited. */
  heldHeight: number | null;
}

/** Enough for the checks with which a payout begins. */
export const TRIAL_UNITS = 5_000;
/** In the fund's refusals of an approval that is revoked, or was signed on lost blocks or for an earlier record date. */
const VOID = /you have revoked this approval|a restart has lost|the register has changed since/;

export const has = ({ methods }: Contract, view: string) =>
  methods.some(({ name }) => name === view);

/** The id that a proposal of `action` has in that term, or else under the present officers. */
export async function proposalId(contract: Contract, action: object, term?: number): Promise<Hex> {
  term ??= (await contract.view<Basis>("basis", {}, "confirmed")).term;
  const type =
    contract.methods.find(({ name }) => name === "propose_on")?.inputs[0]?.type ?? "unit";
  // The fund's action is its order, and an empty option.
  const body =
    "kind" in action ? [encodeValue(type, action), Uint8Array.of(0)] : [encodeValue(type, action)];
  return bytesToHex(
    blake3(join([addressBytes(contract.info.address), integer("u32", term), ...body])),
  );
}

export async function wordOf(
  client: Client,
  contract: Contract,
  { id, sender, method }: Pick<Word, "id" | "sender" | "method">,
): Promise<Word | null> {
  if (!/^(approve|propose|revoke)/.test(method)) return null;
  const args = (await client.signedTransaction(id)).args as
    | (Partial<Word> & { action?: object })
    | null;
  const { order, basis, action = order } = args ?? {};
  const proposal = action ? await proposalId(contract, action, basis?.term) : args?.proposal;
  return proposal ? { id, sender, method, proposal, order, basis, args: args ?? {} } : null;
}

/**
 * Whether a running approval is the last, given the `approvers` that are listed for its proposal.
 *
 * The call locks its contract, so those are the ones that it found. If they may have lapsed since, it is
 * taken to be the last. crates/treasury/src/fate.rs has the same rule.
 */
export async function isLast(
  contract: Contract,
  { sender, method, basis, proposal }: Word,
  approvers: Address[] | undefined,
  { addresses, threshold }: Officers,
  now: Basis,
): Promise<boolean> {
  if (basis?.term !== now.term) return true;
  if (!addresses.includes(sender)) return false;
  // The modules of 0.4.0 cannot tell whether a cancel has lapsed a proposal that it found.
  const hasFoundNone = async () =>
    has(contract, "fate") && (await contract.view("fate", { proposal }, "confirmed")) !== "Lapsed";
  const isFirst =
    method.startsWith("propose") && (basis.cancels === now.cancels || (await hasFoundNone()));
  return (!approvers && !isFirst) || new Set(approvers).add(sender).size >= threshold;
}

/**
 * Whether an approval that waits will count, as far as the calls that have ended decide that. It has an
 * `order` if it is a payment's. `is_void` in crates/treasury/src/ahead.rs has the same rule.
 */
export async function stands(
  contract: Contract,
  { sender, method, args, basis, nonce, heldHeight }: InLine,
  order: PaymentOrder | undefined,
  now: Basis,
): Promise<boolean> {
  if (basis?.term !== now.term) return false;
  if (basis.cancels !== now.cancels) {
    // In the modules of 0.4.0, every cancel ends every approval.
    if (!has(contract, "fate")) return false;
    const place = [sender, nonce, heldHeight ?? Number.MAX_SAFE_INTEGER];
    const asked = { order, cancels: basis.cancels, place };
    if (order && (await contract.view("is_cancelled", asked, "confirmed"))) return false;
  }
  if (basis.revocations === now.revocations && basis.revision === now.revision) return true;
  const { failure } = await contract.simulate(sender, method, args, { max_units: TRIAL_UNITS });
  return !VOID.test(failure?.message ?? "");
}

/** The word that runs at `contract`, if one does, and the officers' that wait there, in order. */
export async function lineAt(
  client: Client,
  contract: Contract,
  { addresses }: Officers,
): Promise<InLine[]> {
  const { address } = contract.info;
  const [{ computation }, ...own] = await Promise.all([
    client.account(address),
    ...addresses.map((officer) => client.openCalls(officer)),
  ]);
  const calls = own.flatMap(({ calls }) => calls).filter((it) => it.contract === address);
  // The sender of the one that runs may be an officer no longer.
  const ids = new Set([...calls.map(({ id }) => id), ...(computation ? [computation] : [])]);
  const read = async (id: Hex) => {
    const live = await client.transaction(id);
    const method = live?.progress?.method ?? calls.find((it) => it.id === id)?.method;
    if (!method || !(live?.progress || live?.waiting)) return [];
    const word = await wordOf(client, contract, { id, sender: live.sender, method });
    const { nonce, waiting } = live;
    const [heldHeight, place] = [waiting?.held_height ?? null, waiting?.place ?? -1];
    return word ? [{ ...word, isRunning: !waiting, nonce, heldHeight, place }] : [];
  };
  return (await Promise.all([...ids].map(read))).flat().sort((a, b) => a.place - b.place);
}
