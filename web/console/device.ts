// What this browser keeps: the member's key, and the treasuries that were opened in it.
//
// A key is only in one tab's memory unless its owner asks for it to be remembered. The device
// remembers one key, which only that key's own controls remove. Forgetting a key reaches every tab.

import { type Address, Key } from "../client/index.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "./storage.ts";

const KEY = "marrowgate.key";
const MAX_TREASURIES = 8;

export interface Keys {
  /** The key that signs in this tab. */
  open: Key | null;
  remembered: Key | null;
}

const stored = () => recall(KEY, Key.fromFile);
const keys = new Watched<Keys>({ open: stored(), remembered: stored() });
const forgotten = new BroadcastChannel("marrowgate.forgotten");

function close(address: Address): void {
  if (keys.value.open?.address === address) openKey(null);
}

/** A key that has left the storage was forgotten in another tab, or with the browser's data. */
function reconcile(): void {
  const [was, remembered] = [keys.value.remembered, stored()];
  if (was?.address === remembered?.address) return;
  keys.value = { ...keys.value, remembered };
  if (was) close(was.address);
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

/** Stores `key` or removes it, and leaves any other alone. Returns whether that was possible. */
export function setRemembered(key: Key, wanted: boolean): boolean {
  reconcile();
  const { remembered } = keys.value;
  if (remembered && remembered.address !== key.address) return !wanted;
  const allowed = keep(KEY, wanted ? key.toFile() : null);
  keys.value = { ...keys.value, remembered: stored() };
  return allowed;
}

export function forget(key: Key): void {
  setRemembered(key, false);
  close(key.address);
  forgotten.postMessage(key.address);
}

/** The latest first. */
export function visitedTreasuries(chain: string): Address[] {
  return recall(`marrowgate.treasuries.${chain}`, (text) => text.split(" ")) ?? [];
}

export function noteVisit(chain: string, fund: Address): void {
  const funds = [...new Set([fund, ...visitedTreasuries(chain)])].slice(0, MAX_TREASURIES);
  keep(`marrowgate.treasuries.${chain}`, funds.join(" "));
}
