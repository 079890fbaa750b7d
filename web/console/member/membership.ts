// The member who uses this browser, and the keys that it has made.
//
// A membership is stored before its key becomes the account's, so that a page which is closed at any
// moment loses no key. Until then it is *pending*, and does not replace the one in use. None is ever
// forgotten, since the board may approve any key that it has been given.

import { type Address, addressBytes, type SigningKey } from "../../client/index.ts";
import { dropPasses, holdPass, renewPass } from "../gateway.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "../storage.ts";
import { move } from "./move.ts";
import { enrol, type Membership, unlock } from "./passkey.ts";

const MEMBER = "marrowgate.member";
const pendingName = (account: Address) => `marrowgate.pending.${account}`;
const earlierName = (account: Address) => `marrowgate.earlier.${account}`;

function checked(membership: Membership): Membership {
  [membership.account, membership.treasury, membership.key].forEach(addressBytes);
  return membership;
}

const parse = (text: string) => checked(JSON.parse(text));

const current = new Watched(recall(MEMBER, parse));

onStorageChange(() => {
  const stored = recall(MEMBER, parse);
  if (JSON.stringify(stored) !== JSON.stringify(current.value)) current.value = stored;
});

export const useMembership = (): Membership | null => useWatched(current);

export function signIn(membership: Membership): void {
  // Someone else's stays pending, since a key that is in this browser alone has no other record.
  if (current.value) note({ ...current.value, wasUsed: true });
  keep(MEMBER, JSON.stringify(membership));
  note({ ...membership, wasUsed: true });
  current.value = membership;
}

export function signOut(): void {
  if (current.value) note({ ...current.value, wasUsed: true });
  keep(MEMBER, null);
  dropPasses();
  current.value = null;
}

/** The keys that this browser has made for an account, whether or not the account has them. The latest first. */
export function madeFor(account: Address): Membership[] {
  const latest = recall(pendingName(account), parse);
  const earlier = recall<Membership[]>(earlierName(account), (text) =>
    JSON.parse(text).map(checked),
  );
  return [...(latest ? [latest] : []), ...(earlier ?? [])];
}

/** Makes it the latest. Returns whether the browser allowed that. */
function note(made: Membership): boolean {
  const earlier = madeFor(made.account).filter(({ key }) => key !== made.key);
  return (
    keep(earlierName(made.account), JSON.stringify(earlier)) &&
    keep(pendingName(made.account), JSON.stringify(made))
  );
}

/** Makes a key for an account, and stores how to find it again. */
export async function makeKey(
  account: Address,
  treasury: Address,
  name: string,
): Promise<Membership> {
  const made = await enrol(account, treasury, name);
  if (!note(made)) {
    throw new Error("this browser lets the page store nothing: leave private mode, and try again");
  }
  return made;
}

/** The member's key, once they have confirmed, if `account` is theirs. */
export async function keyFor(account: Address): Promise<SigningKey | null> {
  await moving;
  if (current.value?.account !== account) return null;
  const key = await unlock(current.value);
  // The signature that it was asked for is worth trying even if the gateway is silent just now.
  await renewPass(account, key).catch(() => {});
  return key;
}

/** Whether what this browser signs for `account` costs a passkey's check. */
export const signsByPasskey = (account?: Address): boolean =>
  !!current.value?.signsAs && current.value.account === account;

/** Nothing is signed while the key that would sign it is being dropped. */
let moving: Promise<unknown> = Promise.resolve();

/** Moves the member to their passkey if `key` calls for it, and says whether it did. Until then the key works. */
export function moveOn(key: SigningKey): Promise<boolean> {
  const work = async () => {
    const member = current.value;
    const next = member?.key === key.address && (await move(member, key, note).catch(() => null));
    if (!next || current.value?.account !== next.account) return false;
    dropPasses();
    signIn(next);
    return true;
  };
  const done = moving.then(work);
  moving = done;
  return done;
}

/** Has the member confirm, unless `held` is their key and has a pass, so that a gateway answers them. */
export async function confirmMember(held?: SigningKey): Promise<void> {
  const member = current.value;
  if (!member) return;
  const key = held ?? (await unlock(member));
  if (!held) await holdPass(member.account, key);
  if (await moveOn(key)) await confirmMember();
}
