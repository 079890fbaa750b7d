// JSON to borsh, by a contract's interface. Nothing is rounded, guessed or ignored.

import { addressBytes } from "./address.ts";
import type { Field, Method, Type } from "./api.ts";
import {
  type Bytes,
  fromHex,
  integer,
  join,
  list,
  option,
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
