// The member who uses this browser, and the keys that it has made.
//
// A membership is stored before its key becomes the account's, so that a page which is closed at any
// moment loses no key. Until then it is *pending*, and does not replace the one in use. None is ever
// forgotten, since the board may approve any key that it has been given.

import { type Address, addressBytes, type SigningKey } from "../../client/index.ts";
import { dropPasses } from "../gateway.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "../storage.ts";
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
  if (current.value) note(current.value);
  keep(MEMBER, JSON.stringify(membership));
  note(membership);
  current.value = membership;
}

export function signOut(): void {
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
  return current.value?.account === account ? unlock(current.value) : null;
}
