// JSON to borsh and back, by a contract's interface. Nothing is rounded, guessed or ignored.

import { bytesToHex } from "@noble/hashes/utils.js";
import { addressBytes, addressOf } from "./address.ts";
import type { Field, Json, Method, Type } from "./api.ts";
import {
  type Bytes,
  fromHex,
  integer,
  join,
  list,
  option,
  Reader,
  sized,
  string,
  variant,
} from "./borsh.ts";
import { BadValue } from "./errors.ts";

/** The input of `method` for an object of arguments by name. */
export function encodeInput(method: Method, args: object): Bytes {
  return struct(method.inputs, args);
}

export function encodeValue(type: Type, value: unknown): Bytes {
  switch (type) {
    case "unit":
      return value === null ? new Uint8Array() : expected("null");
    case "bool":
      return typeof value === "boolean" ? variant(Number(value)) : expected("true or false");
    case "string":
      return string(text(value));
    case "bytes":
      return sized(fromHex(text(value)));
    case "address":
      return addressBytes(text(value));
    case "amount":
      return integer("u128", value);
  }
  if (typeof type === "string") return integer(type, value);
  if ("fixed_bytes" in type) return fromHex(text(value), type.fixed_bytes);
  if ("option" in type) return option(value, (inner) => encodeValue(heldBy(type), inner));
  if ("struct" in type) return struct(type.struct, value);
  if ("enum" in type) return choice(type.enum, value);
  if (!Array.isArray(value)) expected("an array");
  if ("list" in type) return list([...value], (item, index) => within(index, type.list, item));
  if (value.length !== type.tuple.length) expected(`an array of ${type.tuple.length} items`);
  return join(type.tuple.map((item, index) => within(index, item, value[index])));
}

/** The JSON that a node gives for these bytes, when it has room for it. */
export function decodeValue(type: Type, bytes: Bytes): Json {
  const reader = new Reader(bytes);
  const value = read(type, reader);
  if (!reader.done) throw new RangeError(`${reader.left} bytes are left over`);
  return value;
}

const UTF8 = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

function read(type: Type, reader: Reader): Json {
  switch (type) {
    case "unit":
      return null;
    case "bool":
      return oneOf([false, true], reader);
    case "string":
      return UTF8.decode(reader.take(reader.count(4)));
    case "bytes":
      return bytesToHex(reader.take(reader.count(4)));
    case "address":
      return addressOf(reader.take(32));
    case "amount":
      return read("u128", reader);
  }
  if (typeof type === "string") {
    const bits = Number(type.slice(1));
    const unsigned = reader.unsigned(bits / 8);
    const number = type[0] === "u" ? unsigned : BigInt.asIntN(bits, unsigned);
    return bits < 64 ? Number(number) : `${number}`;
  }
  if ("fixed_bytes" in type) return bytesToHex(reader.take(type.fixed_bytes));
  if ("option" in type) return read("bool", reader) ? read(heldBy(type), reader) : null;
  if ("list" in type) {
    const length = reader.count(4);
    // Items of no size could otherwise fill any memory from four bytes.
    if (length > reader.left) throw new RangeError("a list has more items than bytes");
    return Array.from({ length }, () => read(type.list, reader));
  }
  if ("tuple" in type) return type.tuple.map((item) => read(item, reader));
  if ("struct" in type) {
    return Object.fromEntries(type.struct.map((field) => [field.name, read(field.type, reader)]));
  }
  const chosen = oneOf(type.enum, reader);
  return chosen.type === "unit" ? chosen.name : read({ struct: [chosen] }, reader);
}

function oneOf<T>(variants: T[], reader: Reader): T {
  const index = reader.count(1);
  const chosen = variants[index];
  if (chosen === undefined) throw new RangeError(`there is no variant ${index}`);
  return chosen;
}

/** What a full option is in JSON: its value, in an array if that could itself be `null`. */
export function heldBy({ option: inner }: { option: Type }): Type {
  const mayBeNull = inner === "unit" || (typeof inner === "object" && "option" in inner);
  return mayBeNull ? { tuple: [inner] } : inner;
}

function expected(what: string): never {
  throw new BadValue(`expected ${what}`);
}

function text(value: unknown): string {
  return typeof value === "string" ? value : expected("a string");
}

/** Encodes a part of a value, and names the part in any error. */
function within(part: string | number, type: Type, value: unknown): Bytes {
  try {
    return encodeValue(type, value);
  } catch (error) {
    throw error instanceof BadValue ? new BadValue(`${part}: ${error.message}`) : error;
  }
}

function members(value: unknown): Map<string, unknown> | null {
  const isObject = typeof value === "object" && value !== null && !Array.isArray(value);
  return isObject ? new Map(Object.entries(value)) : null;
}

const names = (fields: Field[]) => JSON.stringify(fields.map(({ name }) => name));

function struct(fields: Field[], value: unknown): Bytes {
  const given = members(value) ?? expected(`an object with the fields ${names(fields)}`);
  for (const name of given.keys()) {
    if (!fields.some((field) => field.name === name)) {
      throw new BadValue(`there is no field "${name}", only ${names(fields)}`);
    }
  }
  return join(fields.map(({ name, type }) => within(name, type, given.get(name))));
}

function choice(variants: Field[], value: unknown): Bytes {
  const given = typeof value === "string" ? new Map([[value, null]]) : members(value);
  const index = variants.findIndex(({ name }) => given?.size === 1 && given.has(name));
  const { name, type } =
    variants[index] ?? expected(`"Name" or {"Name": value}, with a name among ${names(variants)}`);
  return variant(index, within(name, type, given?.get(name)));
}
