// The console at a gateway, which answers a member only while they show a pass.
//
// A pass is signed whenever a key is at hand anyway, so paying or voting also keeps the member signed in.
// A passkey that signs for itself asks the member each time, so it renews only a pass that is about to end.
// It only reads, and lasts 15 minutes, so the browser stores it for its other tabs.

import { type Address, type Hex, type Invited, PASS_MS, type SigningKey } from "../client/index.ts";
import { COOPERATIVE } from "./format.ts";
import { confirmed, node, reader } from "./node.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "./storage.ts";

const PASSES = "marrowgate.passes";
/** A page gives a pass up this long before the gateway would. */
const MARGIN_MS = 20_000;
/** A pass that has this long left outlasts the wait for a transaction. */
const AMPLE_MS = 3 * 60_000;
const LOOK_MS = 1_000;
const MAX_PASSES = 4;

interface Held {
  account: Address;
  key: Address;
  text: Hex;
  isInvitation: boolean;
  /** By this device's clock, which need only go at the right pace. */
  signed: number;
}

const passes = new Watched<Held[]>([]);

function use(all: Held[]): void {
  const current = all.filter(({ signed }) => Math.abs(Date.now() - signed) < PASS_MS - MARGIN_MS);
  if (JSON.stringify(current) === JSON.stringify(passes.value)) return;
  keep(PASSES, current.length ? JSON.stringify(current) : null);
  node.showPasses(current.map(({ text }) => text));
  passes.value = current;
}

if (COOPERATIVE) {
  const load = () => use(recall(PASSES, (text) => [...JSON.parse(text)].filter(Boolean)) ?? []);
  load();
  onStorageChange(load);
  setInterval(() => use(passes.value), LOOK_MS);
}

async function sign(account: Address, key: SigningKey, invited?: Invited): Promise<Held> {
  const [signed, text] = [Date.now(), await node.signPass(key, account, invited)];
  return { account, key: key.address, text, isInvitation: !!invited, signed };
}

/** At a gateway, signs a pass for `account`, in place of any for another account. */
export async function holdPass(account: Address, key: SigningKey, invited?: Invited) {
  if (!COOPERATIVE) return;
  const own = await sign(account, key, invited);
  const others = passes.value.filter((it) => it.account === account && it.key !== own.key);
  use([own, ...others].slice(0, MAX_PASSES));
}

/** The account's keys. A gateway refuses unless `key` is among them, and only then is its pass held. */
export async function keysShownTo(account: Address, key: SigningKey): Promise<Address[]> {
  if (!COOPERATIVE) return (await confirmed.accountKeys(account)).keys;
  const [own, trial] = [await sign(account, key), reader().at("confirmed")];
  trial.showPasses([own.text]);
  const { keys } = await trial.accountKeys(account);
  use([own]);
  return keys;
}

/** As `holdPass`, unless that would ask the member for a pass which they do not need yet. */
export async function renewPass(account: Address, key: SigningKey) {
  const isAmple = (it: Held) =>
    it.key === key.address && Date.now() - it.signed < PASS_MS - AMPLE_MS;
  if (!(key.isPasskey && passes.value.some(isAmple))) await holdPass(account, key);
}

/** The gateway's refusal of a spent invitation would otherwise stand for that of the device's own key. */
export function dropInvitations(): void {
  use(passes.value.filter((it) => !it.isInvitation));
}

export function dropPasses(): void {
  use([]);
}

/** The account for which this browser has a pass by a key of its own. */
export function useSignedIn(): Address | null {
  return useWatched(passes).find((it) => !it.isInvitation)?.account ?? null;
}

/** The key of the latest pass. A refusal of all passes is about that one. */
export function useLatestKey(): Address | undefined {
  return useWatched(passes)[0]?.key;
}

/** Whether the page may read `account`. A node answers anyone. */
export function useMayRead(account: Address | undefined): boolean {
  return useSignedIn() === account || !COOPERATIVE;
}
