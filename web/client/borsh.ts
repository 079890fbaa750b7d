// The borsh encoding, and the digest over it. A value that does not fit its type is an error.

import { blake3 } from "@noble/hashes/blake3.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Hex, IntegerType } from "./api.ts";
import { BadValue } from "./errors.ts";

export type Bytes = Uint8Array;

export function integer(type: IntegerType, value: unknown): Bytes {
  const bits = Number(type.slice(1));
  const wrap = type[0] === "u" ? BigInt.asUintN : BigInt.asIntN;
  // A number past 2^53 has been rounded already.
  const exact =
    Number.isSafeInteger(value) || typeof value === "bigint" || typeof value === "string";
  const number = exact && /^-?\d+$/.test(String(value)) ? BigInt(String(value)) : null;
  if (number === null || wrap(bits, number) !== number) {
    throw new BadValue(`expected a whole number that fits ${type} (in quotes if it is large)`);
  }
  return Uint8Array.from({ length: bits / 8 }, (_, at) =>
    Number((number >> BigInt(8 * at)) & 255n),
  );
}

export function fromHex(text: Hex, length?: number): Bytes {
  if (!/^[0-9a-f]*$/i.test(text) || text.length % 2 === 1) {
    throw new BadValue("expected pairs of hexadecimal digits");
  }
  if (length !== undefined && text.length !== 2 * length) {
    throw new BadValue(`expected ${length} bytes, not ${text.length / 2}`);
  }
  return hexToBytes(text);
}

/** Joins any number of parts, where spreading them as arguments would overflow the stack. */
export function join(parts: Bytes[]): Bytes {
  const joined = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    joined.set(part, at);
    at += part.length;
  }
  return joined;
}

export function sized(bytes: Bytes): Bytes {
  return concatBytes(integer("u32", bytes.length), bytes);
}

export function string(text: string): Bytes {
  if (/\p{Surrogate}/u.test(text)) throw new BadValue("the text holds half of a character");
  return sized(utf8ToBytes(text));
}

export function list<T>(items: T[], encode: (item: T, index: number) => Bytes): Bytes {
  return concatBytes(integer("u32", items.length), join(items.map(encode)));
}

export function variant(index: number, ...fields: Bytes[]): Bytes {
  return concatBytes(integer("u8", index), ...fields);
}

export function option<T>(value: T | null | undefined, encode: (value: T) => Bytes): Bytes {
  return value === null || value === undefined ? variant(0) : variant(1, encode(value));
}

/** BLAKE3 of `parts` behind a four-letter prefix, which keeps kinds of ids apart. */
export function digest(prefix: string, ...parts: Bytes[]): Bytes {
  return blake3(concatBytes(utf8ToBytes(prefix), ...parts));
}

/** Reads bytes that a node sent. It throws a `RangeError` past their end. */
export class Reader {
  #rest: Bytes;

  constructor(bytes: Bytes) {
    this.#rest = bytes;
  }

  get done(): boolean {
    return this.#rest.length === 0;
  }

  /** How many bytes have not been read. */
  get left(): number {
    return this.#rest.length;
  }

  take(length: number): Bytes {
    if (length > this.#rest.length) throw new RangeError("the bytes end too soon");
    const taken = this.#rest.subarray(0, length);
    this.#rest = this.#rest.subarray(length);
    return taken;
  }

  count(bytes: 1 | 2 | 4): number {
    return Number(this.unsigned(bytes));
  }

  unsigned(bytes: number): bigint {
    return this.take(bytes).reduceRight((sum, byte) => (sum << 8n) | BigInt(byte), 0n);
  }
}
