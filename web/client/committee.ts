// Whose votes count: the producers of the genesis, and those that each handover leads to.
//
// Each committee makes final a state that has decided on the next. A round's number names its epoch.

import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { addressBytes, addressOf } from "./address.ts";
import type { Address, Certificate, FinalDecision, Genesis, HandoverProof, Hex } from "./api.ts";
import { digest, fromHex, integer, list, option, Reader, variant } from "./borsh.ts";
import { BadProof } from "./errors.ts";
import { chainId } from "./genesis.ts";
import { holds, statement } from "./key.ts";
import { Chunks } from "./merkle.ts";
import { FACTS, linksOf } from "./root.ts";

const FINALIZE = 2;
const ROUNDS_PER_EPOCH = 1_000_000_000_000n;
/** The first byte of a decision's key among the facts. */
const DECISION = "10";
const CHANGE = { add: 0, remove: 1, params: 2, steward: 3, rules: 4 };
/** The parameters that come before `final_quorum`. */
const OTHER_PARAMS_BYTES = 7 * 8 + 16 + 1;

interface Committee {
  /** By id. One that has left leaves a gap. */
  keys: (Address | null)[];
  chosenQuorum: number | null | undefined;
  /** The hash of the restart that began its timeline, unless that is the first. */
  timeline?: Hex | undefined;
}

const first = ({ producers, params }: Genesis): Committee => ({
  keys: producers.map(({ key }) => key),
  chosenQuorum: params.final_quorum,
});

function quorumOf({ keys, chosenQuorum }: Committee): number {
  const { length } = keys.filter((key) => key !== null);
  return chosenQuorum ?? Math.floor(length < 4 ? length / 2 : (2 * length) / 3) + 1;
}

/** The votes that make a block final until the first change. `Client.chain` has today's number. */
export function finalQuorum(genesis: Genesis): number {
  return quorumOf(first(genesis));
}

const epochOf = ({ block }: Certificate) => Number(BigInt(block.round) / ROUNDS_PER_EPOCH);

/** The committee after the decision that the handover proves. */
function after(committee: Committee, { certificate, proof }: FinalDecision): Committee {
  const chunks = new Chunks(fromHex(proof));
  const facts = linksOf(chunks, certificate.block.state_root)[FACTS];
  const epoch = bytesToHex(integer("u64", epochOf(certificate) + 1).reverse());
  const decision = facts && chunks.get(facts, DECISION + epoch);
  if (!decision) throw new BadProof("a handover shows no decision");
  const reader = new Reader(decision.bytes);
  switch (reader.count(1)) {
    case CHANGE.add:
      reader.take(reader.count(4));
      return { ...committee, keys: [...committee.keys, addressOf(reader.take(32))] };
    case CHANGE.remove: {
      const leaver = addressOf(reader.take(32));
      const keys = committee.keys.map((key) => (key?.toLowerCase() === leaver ? null : key));
      return { ...committee, keys };
    }
    case CHANGE.params:
      reader.take(OTHER_PARAMS_BYTES);
      return { ...committee, chosenQuorum: reader.count(1) ? reader.count(2) : null };
    case CHANGE.steward:
    case CHANGE.rules:
      return committee;
    default:
      throw new BadProof("a handover makes a change that this version does not know");
  }
}

function afterRestart(old: Committee, leavers: number[], timeline: Hex | undefined): Committee {
  const keys = old.keys.map((key, id) => (leavers.includes(id) ? null : key));
  return { keys, chosenQuorum: leavers.length ? null : old.chosenQuorum, timeline };
}

function hashOf({ keys, chosenQuorum, timeline }: Committee, epoch: number, chain: Hex): Hex {
  const u16 = (value: number) => integer("u16", value);
  const seats = keys.flatMap((key, id) => (key ? [concatBytes(u16(id), addressBytes(key))] : []));
  const terms = [list(seats, (seat) => seat), u16(keys.length), option(chosenQuorum, u16)];
  if (timeline) terms.push(fromHex(timeline, 32));
  return bytesToHex(digest("cmte", fromHex(chain), integer("u64", epoch), ...terms));
}

/** The committee of the certificate's epoch, if a final quorum of it has signed. */
function signers(certificate: Certificate, committees: Committee[], genesis: Genesis): Committee {
  const { phase, block, signatures } = certificate;
  if (phase !== "finalize") throw new BadProof("the certificate does not hold finalize votes");
  const committee = committees[epochOf(certificate)];
  if (!committee) throw new BadProof("no handover leads to the certificate's epoch");
  const quorum = quorumOf(committee);
  if (signatures.length < quorum) {
    throw new BadProof(`the certificate has ${signatures.length} votes and needs ${quorum}`);
  }
  const vote = variant(
    FINALIZE,
    integer("u64", block.round),
    integer("u64", block.height),
    fromHex(block.hash, 32),
    fromHex(block.state_root, 32),
  );
  // On a later timeline, the first half of its hash takes the place of the chain's id.
  const signedAs = fromHex(committee.timeline ?? chainId(genesis)).subarray(0, 16);
  const message = statement("marrowgate.vote", digest("sign", signedAs, vote));
  let previous = -1;
  for (const [voter, signature] of signatures) {
    const key = Number.isInteger(voter) && voter > previous && committee.keys[voter];
    if (!key) {
      throw new BadProof("the certificate's voters are not distinct producers in ascending order");
    }
    if (!holds(key, message, signature)) {
      throw new BadProof("a signature in the certificate is not valid on this chain");
    }
    previous = voter;
  }
  return committee;
}

/**
 * Throws unless the certificate makes its block final on the chain that starts with `genesis`.
 * One from after a change of the chain needs the `handovers` that lead to its epoch.
 *
 * With the hash of a `trusted` committee, it must be of that committee or a later one. Once the
 * producers have changed or the chain has been restarted, no certificate holds without such a hash.
 */
export function verifyCertificate(
  certificate: Certificate,
  genesis: Genesis,
  handovers: HandoverProof[] = [],
  trusted?: Hex,
): void {
  let [latest, restarted] = [first(genesis), 0];
  const committees = [latest];
  for (const handover of handovers) {
    if ("leavers" in handover) {
      latest = afterRestart(latest, handover.leavers, handover.timeline);
      if (committees.length <= epochOf(certificate)) restarted = committees.length;
    } else if (epochOf(handover.certificate) + 1 < committees.length) continue;
    else latest = after(signers(handover.certificate, committees, genesis), handover);
    committees.push(latest);
  }
  const { keys } = signers(certificate, committees, genesis);
  const [chain, hash] = [chainId(genesis), trusted?.toLowerCase()];
  const start =
    hash === undefined ? 0 : committees.findIndex((it, epoch) => hashOf(it, epoch, chain) === hash);
  if (start < 0 || start > epochOf(certificate)) {
    throw new BadProof("the node's chain has never had the committee that you trust");
  }
  if (restarted > start) {
    throw new BadProof(
      `the chain had an emergency restart in epoch ${restarted}, so a trusted committee's hash from then on is needed`,
    );
  }
  if (hash === undefined && (keys.length > genesis.producers.length || keys.includes(null))) {
    throw new BadProof(
      "the chain's producers have changed, so retired keys could show a false chain: give the committee's hash that `marrowgate status` prints at a node which you trust",
    );
  }
}
