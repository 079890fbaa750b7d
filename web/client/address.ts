// Addresses: 32 bytes, written in bech32m with the prefix `mg`.

import { bech32m } from "@scure/base";
import type { Address, Whole } from "./api.ts";
import { type Bytes, digest, integer } from "./borsh.ts";
import { BadValue } from "./errors.ts";

const MALFORMED = "an address is 61 letters and digits that begin with mg1";

export function addressOf(bytes: Bytes): Address {
  return bech32m.encode("mg", bech32m.toWords(bytes));
}

export function addressBytes(address: Address): Bytes {
  if (!/^mg1[a-z\d]{58}$/i.test(address)) throw new BadValue(MALFORMED);
  const unused = /[1bio]/i.exec(address.slice(3));
  if (unused) throw new BadValue(`the address is mistyped: none has "${unused[0]}" after its mg1`);
  if (/[a-z]/.test(address) && /[A-Z]/.test(address)) {
    throw new BadValue("the address mixes capitals and small letters: write it all in small ones");
  }
  const decoded = bech32m.decodeUnsafe(address);
  if (!decoded) throw new BadValue("the address is mistyped: its checksum does not match");
  const bytes = bech32m.fromWordsUnsafe(decoded.words);
  if (!bytes) throw new BadValue(MALFORMED);
  return bytes;
}

/** The address of the contract that `deployer` deploys with `nonce`. */
export function contractAddress(deployer: Address, nonce: Whole): Address {
  return addressOf(digest("ctrt", addressBytes(deployer), integer("u64", nonce)));
}

/** The route of an account's balance in a token, or else in coins. */
export function accountPath(address: Address, token?: Address): string {
  const route = (name: string, it: Address) => `/${name}/${addressOf(addressBytes(it))}`;
  return `/v1${token === undefined ? "" : route("tokens", token)}${route("accounts", address)}`;
}
