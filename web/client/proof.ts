// Checking a balance without trusting the node.
//
// The genesis names the first producers, and each handover those who follow. Their certificate makes
// a state root final, and a Merkle proof leads from that root to the balance.
// A node can still show an old balance, so look at the height.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type { Address, Amount, BalanceProof, Genesis, Hex } from "./api.ts";
import { fromHex, Reader } from "./borsh.ts";
import { verifyCertificate } from "./committee.ts";
import { BadProof, messageOf } from "./errors.ts";
import { Chunks, type Entry } from "./merkle.ts";
import { linksOf, NAMESAKES, TOKEN_NAMESAKES, TOKENS } from "./root.ts";

/** The stage of a layer whose computation has landed. */
const PUBLISHED = 1;
const NOT_A_STATE = "the root is not that of a state which this version can read";

/** A balance that a final quorum of the producers has vouched for. */
export interface VerifiedBalance {
  height: number;
  balance: Amount;
  /** How many producers signed the state. */
  votes: number;
}

const leadingAmount = ({ bytes }: Entry) => new Reader(bytes).unsigned(16);

/** The balance in the state `root`: its base, and the credits that have landed but are not folded. */
export function provenBalance(proof: Hex, root: Hex, address: Address, token?: Address): Amount {
  const chunks = new Chunks(fromHex(proof));
  let links = linksOf(chunks, root);
  if (links.length === 0) throw new BadProof(NOT_A_STATE);
  if (token !== undefined) {
    const tokens = links[TOKENS];
    const row = tokens && chunks.get(tokens, `00${bytesToHex(addressBytes(token))}`);
    if (!row) return "0";
    links = row.links;
  }
  const [accounts, credits, layers] = links;
  if (!accounts || !credits || !layers) throw new BadProof(NOT_A_STATE);
  const key = bytesToHex(addressBytes(address));
  const [namesakes, suffix] = token ? [links[TOKEN_NAMESAKES], key] : [links[NAMESAKES], ""];
  const namesake =
    namesakes && chunks.get(namesakes, bytesToHex(blake3(addressBytes(address))) + suffix);
  const account = namesake || chunks.get(accounts, key);
  let balance = account ? leadingAmount(account) : 0n;
  for (const credit of chunks.under(credits, key)) {
    const layer = chunks.get(layers, credit.key.slice(key.length));
    if (!layer) throw new BadProof(NOT_A_STATE);
    if (layer.bytes[0] === PUBLISHED) balance += leadingAmount(credit);
  }
  return balance.toString();
}

/**
 * Checks that `claim` shows the balance of `address` on the chain that starts with `trusted`.
 * The hash of a recent `committee` keeps retired keys from forging it, and is needed once the
 * producers have changed or the chain has been restarted. It is in coins, unless a `token` is named.
 */
export function verifyBalance(
  claim: BalanceProof,
  address: Address,
  trusted: Genesis,
  committee?: Hex,
  token?: Address,
): VerifiedBalance {
  try {
    verifyCertificate(claim.certificate, trusted, claim.handovers, committee);
    const { height, state_root } = claim.certificate.block;
    const balance = provenBalance(claim.proof, state_root, address, token);
    if (
      claim.address !== address.toLowerCase() ||
      claim.height !== height ||
      claim.balance !== balance
    ) {
      throw new BadProof("it proves something other than what the node claims");
    }
    return { height, balance, votes: claim.certificate.signatures.length };
  } catch (cause) {
    // Nothing in the claim is trusted, not even its shape.
    throw new BadProof(`the proof is not valid (${messageOf(cause)}): ask another node`, { cause });
  }
}
