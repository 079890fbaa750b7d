// What a payment's link asks for, and what the chain knows of that.
//
// A *twin* is a payment to the same address, of the same amount and with the same reference, that was
// made by another link. It may be the same debt: typed anew, or tried again under release 0.4.0.

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type AccountEntry,
  type Action,
  type Address,
  type Amount,
  MAX_MEMO_BYTES,
  Refused,
  type TransactionInfo,
} from "../../client/index.ts";
import { node, unlessForgotten } from "../node.ts";
import { doneBy, type Series, seriesOf } from "./once.tsx";

/** For how long a payment counts as a twin. */
export const TWIN_MS = 7 * 86_400_000;

/**
 * An *occasion* ends the links that the console makes, and tells apart those with the same terms. It is
 * longer than any reference can be, so that no part of one is taken for it.
 */
export const newOccasion = () => `once-${bytesToHex(randomBytes(14))}`;

export const fits = (reference: string) => utf8ToBytes(reference).length <= MAX_MEMO_BYTES;

/** The reference in the parts of a link that follow its amount. It may have slashes. */
export function referenceIn(parts: string[]): string {
  const [first = "", ...rest] = parts.slice(0, parts.findLastIndex(Boolean) + 1);
  return /^once-[\da-f]{28}$/.test(rest.join("/")) ? first : [first, ...rest].join("/");
}

export interface Bill {
  account: Address;
  /** In lower case. */
  to: Address;
  amount: Amount;
  /** In lower case. Without one it is paid in coins. */
  token?: Address;
  /** The parts of its link that follow the amount. */
  parts: string[];
}

/** In coins, its first four parts are the name that release 0.4.0 gave the link. */
export function nameOf({ to, amount, token, parts }: Bill): string[] {
  const [first = "", second = "", ...rest] = parts;
  return [...(token ? ["token", token] : []), to, amount, first, second, ...rest.filter(Boolean)];
}

export function actionOf({ to, amount, token, parts }: Bill): Action {
  const memo = referenceIn(parts);
  const terms = { to, amount, ...(memo && { memo }) };
  return token ? { type: "transfer_token", token, ...terms } : { type: "transfer", ...terms };
}

export interface BillRecord extends Series {
  /** When it was paid, if the node still knows. */
  time?: number;
  /** The latest final twin. It is "forgotten" if the node keeps no history by account. */
  twin?: AccountEntry | "forgotten";
  /** Release 0.4.0 read only the start of this link, and a link with that start has been sent. */
  isStartSent?: boolean;
}

/** `now` is the chain's time. */
export async function recordOf(bill: Bill, now: number): Promise<BillRecord> {
  const isMeant = async ({ id }: TransactionInfo) => {
    const { action } = (await node.signedTransaction(id)).transaction;
    if (action.type !== "transfer" && action.type !== "transfer_token") return false;
    const token = action.type === "transfer_token" ? action.token : undefined;
    return token === bill.token && action.to === bill.to && action.amount === bill.amount;
  };
  const [{ account }, name] = [bill, nameOf(bill)];
  const series = await seriesOf({ account, name, isMeant });
  const height = doneBy(series)?.ended_height;
  const block = height ? await unlessForgotten(node.block(height)) : "forgotten";
  if (series.user) return block === "forgotten" ? series : { ...series, time: block.time };
  const start =
    name.length > 4 && !bill.token
      ? await seriesOf({ account, name: name.slice(0, 4), isMeant })
      : null;
  const failedAt = series.failures[0]?.height ?? Number.POSITIVE_INFINITY;
  const isInReach = ({ time, height }: AccountEntry) => time > now - TWIN_MS || height >= failedAt;
  const twin = await unlessForgotten(twinOf(bill, isInReach)).catch(unlessIndexLags);
  // The link itself may have been paid between the two reads.
  if (typeof twin === "object" && (await node.transactionByNonce(account, series.nonce)))
    return recordOf(bill, now);
  return { ...series, twin, isStartSent: !!start?.user };
}

/** An index can be behind for hours, and its node must meanwhile serve as well as one that has none. */
function unlessIndexLags(error: unknown): "forgotten" {
  if (error instanceof Refused && error.code === "not_ready") return "forgotten";
  throw error;
}

async function twinOf(bill: Bill, isInReach: (entry: AccountEntry) => boolean) {
  const reference = referenceIn(bill.parts);
  const isTwin = ({ reason, counterparty, amount, memo }: AccountEntry) =>
    reason === "transfer" &&
    counterparty === bill.to &&
    amount === `-${bill.amount}` &&
    (memo ?? "") === reference;
  for (let before = "now"; ; ) {
    const { entries, earlier } = await node.history(bill.account, {
      before,
      limit: 100,
      token: bill.token,
    });
    const twin = entries.filter(isInReach).findLast(isTwin);
    if (twin || !earlier || !entries.every(isInReach)) return twin;
    before = earlier;
  }
}
