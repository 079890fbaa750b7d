// The member who uses this browser, and sending for their account.
//
// A membership is stored before its key becomes the account's, so that a page which is closed at any
// moment loses no key. Until then it is *pending*, and does not replace the one in use.

import {
  type Action,
  type Address,
  addressBytes,
  chainId,
  Signer,
  type SigningKey,
  type TransactionInfo,
} from "../../client/index.ts";
import { useKey } from "../device.ts";
import { node, sender } from "../node.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "../storage.ts";
import { enrol, type Membership, unlock } from "./passkey.ts";

const MEMBER = "marrowgate.member";
const pendingName = (account: Address) => `marrowgate.pending.${account}`;

function parse(text: string): Membership {
  const membership: Membership = JSON.parse(text);
  [membership.account, membership.treasury, membership.key].forEach(addressBytes);
  return membership;
}

const current = new Watched(recall(MEMBER, parse));

onStorageChange(() => {
  const stored = recall(MEMBER, parse);
  if (JSON.stringify(stored) !== JSON.stringify(current.value)) current.value = stored;
});

export const useMembership = (): Membership | null => useWatched(current);

/** Whoever acts in this tab: the key that was opened from a file, or else the member. */
export function useActor(): { address: Address } | null {
  const [key, member] = [useKey(), useMembership()];
  return key ?? (member && { address: member.account });
}

export function signIn(membership: Membership): void {
  // Someone else's stays pending, since a key that is in this browser alone has no other record.
  if (current.value) keep(pendingName(current.value.account), JSON.stringify(current.value));
  keep(MEMBER, JSON.stringify(membership));
  keep(pendingName(membership.account), JSON.stringify(membership));
  current.value = membership;
}

export function signOut(): void {
  keep(MEMBER, null);
  current.value = null;
}

/** The key that this browser last made for an account, whether or not the account has it. */
export const madeFor = (account: Address) => recall(pendingName(account), parse);

/** Makes a key for an account, and stores how to find it again. */
export async function makeKey(
  account: Address,
  treasury: Address,
  name: string,
): Promise<Membership> {
  const made = await enrol(account, treasury, name);
  if (!keep(pendingName(account), JSON.stringify(made))) {
    throw new Error("this browser lets the page store nothing: leave private mode, and try again");
  }
  return made;
}

/** The member's key, once they have confirmed, if `account` is theirs. */
export async function keyFor(account: Address): Promise<SigningKey | null> {
  return current.value?.account === account ? unlock(current.value) : null;
}

/** Signs for an account and waits until that is final. It throws unless that succeeded. */
export async function sendFor(
  account: Address,
  key: SigningKey,
  action: Action,
  nonce?: number,
): Promise<TransactionInfo> {
  const signer = new Signer(chainId(await node.genesis()), key, nonce).forAccount(account);
  const info = await sender.send(await signer.signAsync(action));
  if (info.failure) throw new Error(info.failure.message);
  return info;
}

export async function sendAs(member: Membership, action: Action, nonce?: number) {
  return sendFor(member.account, await unlock(member), action, nonce);
}
