// Moving a member from the key that was derived from their passkey's public key to that passkey itself.
//
// The derived key adds the passkey and then drops itself, which takes no delay. Only then does the passkey
// sign a transaction, since that shows its public key to everyone. A move that is cut short begins again
// when the key is next at hand.

import type { KeyChange, SigningKey } from "../../client/index.ts";
import { confirmed, sender } from "../node.ts";
import { hasSelfSigning, type Membership, PointKey, selfSigning } from "./passkey.ts";

/** A member waits no longer than this for each of the two steps. */
const STEP_MS = 20_000;

/**
 * Moves `member` if `key` is such a key of theirs, and gives what they have become. `note` stores
 * that first, so that a page which is closed meanwhile loses no key.
 */
export async function move(
  member: Membership,
  key: SigningKey,
  note: (next: Membership) => boolean,
): Promise<Membership | null> {
  if (!(key instanceof PointKey && key.hasSigned) || !(await hasSelfSigning())) return null;
  const next = selfSigning(member, key.successor);
  const { keys, waiting, frozen_by, former_keys } = await confirmed.accountKeys(member.account);
  // While the keys are in question, only the member should change them.
  const isAtRest = waiting.length === 0 && !frozen_by?.length;
  if (!isAtRest || !keys.includes(key.address) || former_keys?.includes(next.key)) return null;
  const signer = await sender.signer(key, member.account);
  const succeeds = async (change: KeyChange) => {
    const signal = AbortSignal.timeout(STEP_MS);
    const signed = await sender.sign(signer, { type: "keys", change });
    return !(await sender.send(signed, { signal })).failure;
  };
  const isMoved =
    note(next) &&
    (keys.includes(next.key) || (await succeeds({ type: "add", key: next.key }))) &&
    (await succeeds({ type: "drop", key: key.address }));
  return isMoved ? next : null;
}
