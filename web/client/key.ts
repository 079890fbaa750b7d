// Ed25519 under the ZIP-215 rules, in plain JavaScript: pages on plain HTTP have no `crypto.subtle`.
//
// What is signed is always a namespace behind its one-byte length, then a 32-byte digest.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressBytes, addressOf } from "./address.ts";
import type { Address, Hex, Transaction } from "./api.ts";
import { type Bytes, fromHex } from "./borsh.ts";
import { BadValue } from "./errors.ts";
import type { Asserted } from "./passkey.ts";

export function statement(namespace: string, digest: Bytes): Bytes {
  return concatBytes(Uint8Array.of(namespace.length), utf8ToBytes(namespace), digest);
}

export function holds(signer: Address, message: Bytes, signature: Hex): boolean {
  const key = addressBytes(signer);
  const valid = ed25519.verify(fromHex(signature, 64), message, key, { zip215: true });
  return valid && !signsNothing(signer);
}

/** ZIP-215 would let anyone sign for a key of small order, such as zero, so nodes let nobody. */
export function signsNothing(address: Address): boolean {
  const key = addressBytes(address);
  return (
    ed25519.utils.isValidPublicKey(key, true) && ed25519.Point.fromBytes(key, true).isSmallOrder()
  );
}

/** Anything that signs, such as a key that the browser keeps and will not hand over. */
export interface SigningKey {
  readonly address: Address;
  /** A passkey takes the message as its challenge, and answers with an assertion. */
  readonly isPasskey?: boolean;
  sign(message: Bytes): Hex | Promise<Hex | Asserted>;
}

export async function witness(
  key: SigningKey,
  message: Bytes,
): Promise<Pick<Transaction, "signature" | "assertion">> {
  const signed = await key.sign(message);
  return typeof signed === "string" ? { signature: signed } : signed;
}

/** A key that signs. Logging it or turning it into JSON shows only its address. */
export class Key {
  readonly address: Address;
  readonly #seed: Bytes;

  constructor(seed: Bytes) {
    this.#seed = Uint8Array.from(seed);
    this.address = addressOf(ed25519.getPublicKey(this.#seed));
  }

  static generate(): Key {
    return new Key(randomBytes(32));
  }

  /** Reads the text of a key file. No error repeats any of it. */
  static fromFile(text: string): Key {
    let key: Key;
    let address: unknown;
    try {
      const contents = JSON.parse(text);
      key = new Key(fromHex(contents.seed, 32));
      address = contents.address;
    } catch {
      throw new BadValue("this is not a key file: choose one that `marrowgate key new` made");
    }
    if (address === key.address) return key;
    throw new BadValue("the file's seed does not match its address: restore it from a backup");
  }

  /** The text of a key file, which holds the secret. */
  toFile(): string {
    return `${JSON.stringify({ address: this.address, seed: bytesToHex(this.#seed) }, null, 2)}\n`;
  }

  sign(message: Bytes): Hex {
    return bytesToHex(ed25519.sign(message, this.#seed));
  }
}
