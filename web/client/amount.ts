// Money: base units for programs, coins for people. Nothing here rounds.

import type { Amount } from "./api.ts";
import { BadValue } from "./errors.ts";

/** Reads an amount in coins, such as `12.50`. */
export function parseCoins(text: string, decimals: number): Amount {
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(text) ?? [];
  if (whole === undefined) {
    throw new BadValue("write an amount as digits with an optional decimal point, such as 1200.50");
  }
  if (/[1-9]/.test(fraction.slice(decimals))) {
    throw new BadValue(`this coin has ${decimals} decimals, and the amount has more`);
  }
  const amount = BigInt(whole + fraction.slice(0, decimals).padEnd(decimals, "0"));
  if (amount >> 128n) throw new BadValue("the amount is too large");
  return amount.toString();
}

/** Writes an amount in coins with every decimal, such as `12.500000`. */
export function formatCoins(amount: Amount | bigint, decimals: number): string {
  if (BigInt(amount) < 0n) return `-${formatCoins(-BigInt(amount), decimals)}`;
  const digits = amount.toString().padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}
