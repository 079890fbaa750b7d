// The root of a state, which links to its trees.

import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "./api.ts";
import type { Chunks } from "./merkle.ts";

/** The key of the root's one entry. A new layout of the state gets a new key. */
const ROOT_KEY = bytesToHex(utf8ToBytes("ledger.1"));
/** The link to the facts about the chain, among them the decision that starts each epoch. */
export const FACTS = 9;
/** The link to accounts whose addresses begin like an earlier one's, if there are any. */
export const NAMESAKES = 10;
/** The link to the tokens, if there are any. A token's row begins with the same three links as a root. */
export const TOKENS = 14;
export const TOKEN_NAMESAKES = 3;

/** The roots of the trees of the state `root`. There are none if it has another layout. */
export function linksOf(chunks: Chunks, root: Hex): Hex[] {
  return chunks.get(root, ROOT_KEY)?.links ?? [];
}
