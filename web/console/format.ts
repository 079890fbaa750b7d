// Numbers, times and text as people read them.

import { formatCoins, type Whole } from "../client/index.ts";

/** One fixed form, so that a point is the decimal point wherever an amount is shown or copied. */
const NUMBER = new Intl.NumberFormat("en-US");

export function count(value: number | bigint | string): string {
  return NUMBER.format(typeof value === "string" ? BigInt(value) : value);
}

const SMALL = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });

/** With a fraction where it is small, so that only nothing is shown as 0. */
export function rate(perSecond: number): string {
  return perSecond < 10 ? SMALL.format(perSecond) : count(Math.round(perSecond));
}

export function counted(value: number | string, noun: string): string {
  return `${count(value)} ${noun}${Number(value) === 1 ? "" : "s"}`;
}

/** Exact, with two decimals or as many more as it takes. */
export function coins(amount: string | bigint, decimals: number): string {
  const [whole = "0", fraction] = formatCoins(amount, decimals).split(".");
  return count(whole) + (fraction ? `.${fraction.replace(/^(..\d*?)0+$/, "$1")}` : "");
}

/** From 0 to 100, rounded down so that only the whole is 100. */
export function percent(part: bigint | Whole, whole: bigint | Whole): number {
  return whole ? Number((BigInt(part) * 1000n) / BigInt(whole)) / 10 : 0;
}

/** A part that is not nothing is never shown as 0%. */
export function share(part: bigint, whole: bigint): string {
  return `${percent(part, whole) || (part > 0n ? "under 0.1" : 0)}%`;
}

export function duration(milliseconds: number | string): string {
  const ms = Number(milliseconds);
  const seconds = Math.round(ms / 1000);
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 10_000) return `${Math.round(ms / 100) / 10} s`;
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172_800
    ? `${Math.round(seconds / 3600)} h`
    : `${count(Math.round(seconds / 86_400))} days`;
}

/** A length of time that someone approves, and that is therefore exact. */
export function period(milliseconds: number | string): string {
  const ms = Number(milliseconds);
  const units = [
    [86_400_000, "day"],
    [3_600_000, "hour"],
    [60_000, "minute"],
  ] as const;
  const [size, noun] = units.find(([size]) => ms % size === 0) ?? [1000, "second"];
  return counted(ms / size, noun);
}

export function moment(ms: number | string): string {
  const date = new Date(Number(ms));
  if (Number.isNaN(date.getTime())) return "the far future";
  return date.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

export function day(ms: number): string {
  return new Date(ms).toLocaleDateString(undefined, { dateStyle: "medium" });
}

/** What the node's operator calls the chain's money. */
export const CURRENCY =
  globalThis.document?.querySelector<HTMLMetaElement>("meta[name=currency]")?.content ?? "coins";

const [fund, register, ...tokens] =
  globalThis.document?.querySelector<HTMLMetaElement>("meta[name=treasury]")?.content.split(" ") ??
  [];

/** Set if a gateway has served the page. The console then has only a member's pages. */
export const COOPERATIVE =
  fund && register ? { name: document.title, fund, register, tokens } : null;

/** Who can read what is on the chain, as the subject of a sentence. */
export const READERS = COOPERATIVE ? "the cooperative and the chain's operators" : "anyone";

/** A node's message, with its base units as money and its milliseconds as a date. */
export function readable(message: string, decimals: number): string {
  // An amount of tokens must not pass for coins.
  const unit = message.includes("of the token") ? "" : ` ${CURRENCY}`;
  const money = (amount: string) => `${coins(amount, decimals)}${unit}`;
  if (!message.includes(" base units")) {
    return message.replace(/(?<=expired at )(\d+) ms/, (_, ms) => moment(ms));
  }
  return message
    .replace(/(?<=sender ha[ds] |base units with )\d+/, money)
    .replace(/(\d+) base units/, (_, amount) => money(amount));
}

export function shorten(id: string): string {
  return `${id.slice(0, 9)}…${id.slice(-5)}`;
}

/** Shows the characters that could hide or reorder the text around them. */
export function visible(text: string): string {
  const escaped = (found: string) => `\\u{${found.charCodeAt(0).toString(16)}}`;
  return text.replace(/(?!\n)[\p{Cc}\p{Bidi_Control}]/gu, escaped);
}
