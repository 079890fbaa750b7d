// A key under a passphrase: its seed is encrypted with ChaCha20-Poly1305, by a key that scrypt derives.

import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type { Address, Hex } from "./api.ts";
import { fromHex } from "./borsh.ts";
import { BadValue } from "./errors.ts";
import { Key } from "./key.ts";

const MIN_PASSPHRASE_LENGTH = 10;
/** 64 MiB, which a phone's browser can spare. */
const COST = { log_n: 16, r: 8, p: 2 };
/** A file that asks for more work than 16 times the usual is not one of ours. */
const MAX_WORK = 2 ** 24;
const [SALT_BYTES, NONCE_BYTES, SEALED_BYTES] = [16, 12, 48];

export interface SealedKey {
  address: Address;
  scrypt: { log_n: number; r: number; p: number; salt: Hex };
  nonce: Hex;
  sealed_seed: Hex;
}

/** Reads the text of a key file that has a passphrase. It gives null for any other text. */
export function sealedKeyIn(text: string): SealedKey | null {
  try {
    const sealed: SealedKey = JSON.parse(text);
    const { log_n, r, p } = sealed.scrypt;
    addressBytes(sealed.address);
    fromHex(sealed.sealed_seed, SEALED_BYTES);
    return 2 ** log_n * r * p <= MAX_WORK ? sealed : null;
  } catch {
    return null;
  }
}

async function cipher(sealed: Omit<SealedKey, "sealed_seed">, passphrase: string) {
  const { log_n, r, p, salt } = sealed.scrypt;
  // Keyboards differ in how they encode an accent.
  const text = utf8ToBytes(passphrase.normalize("NFKC"));
  const secret = await scryptAsync(text, fromHex(salt, SALT_BYTES), { N: 2 ** log_n, r, p });
  return chacha20poly1305(secret, fromHex(sealed.nonce, NONCE_BYTES), addressBytes(sealed.address));
}

export async function sealKey(key: Key, passphrase: string): Promise<SealedKey> {
  if ([...passphrase].length < MIN_PASSPHRASE_LENGTH) {
    throw new BadValue(`a passphrase needs at least ${MIN_PASSPHRASE_LENGTH} characters`);
  }
  const head = {
    address: key.address,
    scrypt: { ...COST, salt: bytesToHex(randomBytes(SALT_BYTES)) },
    nonce: bytesToHex(randomBytes(NONCE_BYTES)),
  };
  const seed = fromHex(JSON.parse(key.toFile()).seed, 32);
  return { ...head, sealed_seed: bytesToHex((await cipher(head, passphrase)).encrypt(seed)) };
}

export async function unsealKey(sealed: SealedKey, passphrase: string): Promise<Key> {
  const bytes = fromHex(sealed.sealed_seed, SEALED_BYTES);
  const opener = await cipher(sealed, passphrase);
  try {
    return new Key(opener.decrypt(bytes));
  } catch {
    throw new BadValue("the passphrase is wrong");
  }
}
