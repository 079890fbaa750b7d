// Members' accounts: their addresses, the links that claim them, and the encoding of their actions.

import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { addressBytes, addressOf } from "./address.ts";
import type { Action, Address, Hex, KeyChange, Motion, Order } from "./api.ts";
import { type Bytes, digest, fromHex, integer, list, variant } from "./borsh.ts";
import { BadValue } from "./errors.ts";
import { holds, Key, statement } from "./key.ts";
import type { Invited } from "./pass.ts";

export const MAX_MEMO_BYTES = 32;
const [CHECK_BYTES, TAG_BYTES, NUMBER_AT] = [8, 18, 28];
const ROUTE = "#/claim/";
const SECRET_BYTES = 192;

/** The account that has this number among the members of `guardian`. Number 0 is their sponsor. */
export function memberAddress(guardian: Address, number: number): Address {
  return withTag(addressBytes(guardian).subarray(0, TAG_BYTES), number);
}

function withTag(tag: Bytes, number: number): Address {
  const check = digest("mmbr", tag).subarray(0, CHECK_BYTES);
  return addressOf(concatBytes(check, tag, utf8ToBytes("mb"), integer("u32", number).reverse()));
}

/** The number of a member's account, or null for any other address. */
export function memberNumber(address: Address): number | null {
  const bytes = Uint8Array.from(addressBytes(address));
  const number = new DataView(bytes.buffer).getUint32(NUMBER_AT);
  const tag = bytes.subarray(CHECK_BYTES, CHECK_BYTES + TAG_BYTES);
  return withTag(tag, number) === address.toLowerCase() ? number : null;
}

/** Whether `inviter` has signed that `oneTimeKey` may claim `account`. */
export function invites(
  chain: Hex,
  { inviter, invitation }: Invited,
  account: Address,
  oneTimeKey: Address,
): boolean {
  const signed = digest("sign", fromHex(chain, 16), ...[account, oneTimeKey].map(addressBytes));
  return holds(inviter, statement("marrowgate.invite", signed), invitation);
}

/** The right to give one account its first key. Whoever holds it can use it. */
export class Invitation {
  /** The treasury whose member it invites. */
  readonly treasury: Address;
  readonly account: Address;
  /** The key of its batch. */
  readonly inviter: Address;
  /** It signs the claim, so nobody who sees that can put another key in it. */
  readonly oneTimeKey: Key;
  readonly #signature: Hex;

  constructor(link: string) {
    let secret: Bytes = new Uint8Array();
    try {
      secret = base64urlnopad.decode(/^(.*)1$/.exec(link.trim().split(ROUTE)[1] ?? "")?.[1] ?? "");
    } catch {}
    if (secret.length !== SECRET_BYTES) {
      throw new BadValue(
        "that is not a whole invitation link: copy all of it again, or ask the cooperative for a new one",
      );
    }
    this.treasury = addressOf(secret.subarray(0, 32));
    this.account = addressOf(secret.subarray(32, 64));
    this.inviter = addressOf(secret.subarray(64, 96));
    this.#signature = bytesToHex(secret.subarray(96, 160));
    this.oneTimeKey = new Key(secret.subarray(160));
  }

  /** Whether its inviter signed it for this chain. A link with a wrong character has not been. */
  isSignedFor(chain: Hex): boolean {
    return invites(chain, this.invited, this.account, this.oneTimeKey.address);
  }

  /** What a claim, or a pass that `oneTimeKey` signs, shows of it. */
  get invited(): Invited {
    return { inviter: this.inviter, invitation: this.#signature };
  }

  /** The action that makes `key` the account's. Sign it with `oneTimeKey`, for `account`. */
  claim(key: Address): Action {
    return { type: "keys", change: { type: "claim", ...this.invited, key } };
  }
}

export function encodeKeyChange(change: KeyChange): Bytes {
  switch (change.type) {
    case "claim": {
      const { inviter, invitation, key } = change;
      return variant(0, addressBytes(inviter), fromHex(invitation, 64), addressBytes(key));
    }
    case "add":
      return variant(1, addressBytes(change.key));
    case "drop":
      return variant(2, addressBytes(change.key));
    case "object":
      return variant(3);
    case "withdraw_objection":
      return variant(4);
    case "keep":
      return variant(5, addressBytes(change.key));
    case "end_dispute":
      return variant(6);
  }
}

export function encodeMotion({ guardian, until, order }: Motion): Bytes {
  return concatBytes(addressBytes(guardian), integer("u64", until), encodeOrder(order));
}

function encodeOrder(order: Order): Bytes {
  const number = (value: number) => integer("u32", value);
  const most = "most" in order && order.most != null ? [integer("u128", order.most)] : [];
  switch (order.type) {
    case "invite":
      return variant(
        0,
        addressBytes(order.inviter),
        list(order.members, ([first, last]) => concatBytes(number(first), number(last))),
        integer("u64", order.expires),
        integer("u64", order.delay_ms),
      );
    case "void_batch":
      return variant(1, addressBytes(order.inviter));
    case "void_invitations":
      return variant(2, list(order.members, number));
    case "replace_keys":
      return variant(3, number(order.member), addressBytes(order.key));
    case "take_back":
      return variant(
        most.length ? 7 : 4,
        addressBytes(order.inviter),
        list(order.members, number),
        addressBytes(order.to),
        ...most,
      );
    case "set_allowance":
      return variant(5, integer("u128", order.amount), integer("u64", order.period_ms));
    case "empty_sponsor":
      return variant(most.length ? 8 : 6, addressBytes(order.to), ...most);
  }
}
