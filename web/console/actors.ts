// For whom this tab can sign: the open key file, the member's account that has that key, and the member
// who has signed in with a passkey.
//
// The chain leads from an account to its keys, and not back. So the browser notes a key's account once a
// page has come upon it.

import {
  type AccountKeys,
  type Address,
  type Key,
  memberNumber,
  type SigningKey,
} from "../client/index.ts";
import { keyOf, useKey } from "./device.ts";
import { COOPERATIVE } from "./format.ts";
import { holdPass, useSignedIn } from "./gateway.ts";
import { keyFor, useMembership } from "./member/membership.ts";
import { confirmed } from "./node.ts";
import { keep, recall, useWatched, Watched } from "./storage.ts";

const ACCOUNTS = "marrowgate.accounts";

/** Each account's key file. */
const keyFiles = new Watched<Record<Address, Address>>(recall(ACCOUNTS, JSON.parse) ?? {});

/** Whether `account` is a member's that has `key`. If so, the key acts for it from now on. */
export async function adopt(key: Key, account: Address): Promise<boolean> {
  if (memberNumber(account) === null) return false;
  await holdPass(account, key);
  if (!(await keysOf(account)).keys.includes(key.address)) return false;
  keyFiles.value = { ...keyFiles.value, [account]: key.address };
  keep(ACCOUNTS, JSON.stringify(keyFiles.value));
  return true;
}

/** The account that a key file was last found to open, or else its own. */
export function accountOf({ address }: Key): Address {
  return Object.keys(keyFiles.value).findLast((it) => keyFiles.value[it] === address) ?? address;
}

/** The accounts that were frozen when their keys were last read. */
const frozen = new Set<Address>();

export async function keysOf(account: Address): Promise<AccountKeys> {
  const found = await confirmed.accountKeys(account);
  frozen[found.frozen_by?.length ? "add" : "delete"](account);
  return found;
}

/** It asks the node only about an account that has been seen frozen. */
export async function isFrozen(account: Address): Promise<boolean> {
  return frozen.has(account) && !!(await keysOf(account)).frozen_by?.length;
}

export function useActors(): Address[] {
  const [key, member, known] = [useKey(), useMembership(), useWatched(keyFiles)];
  const signedIn = useSignedIn();
  const accounts = Object.keys(known).filter((account) => known[account] === key?.address);
  return [...new Set([...accounts, key?.address, member?.account])].filter((it): it is Address =>
    COOPERATIVE ? it === signedIn : it !== undefined,
  );
}

/** What signs for one of those at this very moment. */
export async function signingKeyOf(actor: Address): Promise<SigningKey | null> {
  return keyOf(keyFiles.value[actor] ?? actor) ?? keyFor(actor);
}
