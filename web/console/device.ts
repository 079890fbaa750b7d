// What this browser keeps: the member's key, and the treasuries that were opened in it.
//
// A key is only in one tab's memory unless its owner asks for it to be remembered. The device
// remembers one key, which only that key's own controls remove. Forgetting a key reaches every tab.
//
// No seed is ever stored in the clear, since a browser's files keep what a page has removed.

import {
  type Address,
  addressBytes,
  Key,
  type SealedKey,
  sealKey,
  unsealKey,
} from "../client/index.ts";
import { dropPasses } from "./gateway.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "./storage.ts";

const KEY = "marrowgate.key";
const MAX_TREASURIES = 8;

/** It is a `Key` only if an earlier release stored it, without a passphrase. */
export type Remembered = SealedKey | Key;

export interface Keys {
  /** The key that signs in this tab. */
  open: Key | null;
  remembered: Remembered | null;
}

function parse(text: string): Remembered {
  const fields = JSON.parse(text);
  addressBytes(fields.address);
  return "sealed_seed" in fields ? fields : Key.fromFile(text);
}

const stored = () => recall(KEY, parse);
const atFirst = stored();
const keys = new Watched<Keys>({
  open: atFirst instanceof Key ? atFirst : null,
  remembered: atFirst,
});
const forgotten = new BroadcastChannel("marrowgate.forgotten");

function close(address: Address): void {
  if (keys.value.open?.address === address) openKey(null);
}

/** A key that has left the storage was forgotten in another tab, or with the browser's data. */
function reconcile(): void {
  const [was, remembered] = [keys.value.remembered, stored()];
  if (JSON.stringify(was) === JSON.stringify(remembered)) return;
  keys.value = { ...keys.value, remembered };
  if (was && was.address !== remembered?.address) close(was.address);
}

onStorageChange(reconcile);
forgotten.onmessage = ({ data }: MessageEvent<Address>) => close(data);

export function useKeys(): Keys {
  return useWatched(keys);
}

export function useKey(): Key | null {
  return useKeys().open;
}

/** The open key at this very moment, if it is that of `address`. Whatever signs asks for it here. */
export function keyOf(address: Address): Key | null {
  reconcile();
  return keys.value.open?.address === address ? keys.value.open : null;
}

export function openKey(open: Key | null): void {
  keys.value = { ...keys.value, open };
}

/** Stores or removes the key of `address`, and leaves any other alone. Returns whether it did. */
function store(address: Address, sealed: SealedKey | null): boolean {
  reconcile();
  const { remembered } = keys.value;
  if (remembered && remembered.address !== address) return false;
  const allowed = keep(KEY, sealed && JSON.stringify(sealed));
  keys.value = { ...keys.value, remembered: stored() };
  return allowed;
}

export async function remember(key: Key, passphrase: string): Promise<void> {
  const sealed = await sealKey(key, passphrase);
  // Sealing takes a while, in which the key may have been forgotten.
  if (keyOf(key.address) && !store(key.address, sealed)) {
    throw new Error("this browser did not let the page store it");
  }
}

/** Opens the remembered key in this tab, unless it was forgotten while that took its time. */
export async function unlock(sealed: SealedKey, passphrase: string): Promise<void> {
  const key = await unsealKey(sealed, passphrase);
  if (stored()?.address === key.address) openKey(key);
}

export function forget({ address }: Remembered): void {
  store(address, null);
  close(address);
  dropPasses();
  forgotten.postMessage(address);
}

/** The latest first. */
export function visitedTreasuries(chain: string): Address[] {
  return recall(`marrowgate.treasuries.${chain}`, (text) => text.split(" ")) ?? [];
}

export function noteVisit(chain: string, fund: Address): void {
  const funds = [...new Set([fund, ...visitedTreasuries(chain)])].slice(0, MAX_TREASURIES);
  keep(`marrowgate.treasuries.${chain}`, funds.join(" "));
}
