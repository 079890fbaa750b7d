// What has become of a proposal.

import { blake3 } from "@noble/hashes/blake3.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { encodeValue } from "./abi.ts";
import { addressBytes } from "./address.ts";
import type { Computation, Hex, Level, MotionFate } from "./api.ts";
import type { Board } from "./board.ts";
import { integer, join } from "./borsh.ts";
import type { Client } from "./client.ts";
import type { Contract } from "./contract.ts";

/** An import or a recovery is `unfinished` from its last approval until its last call. */
export type Fate = MotionFate | "unfinished";

/** The id that a proposal of `action` has under the present officers. */
async function proposalId(contract: Contract, action: object): Promise<Hex> {
  const { term } = await contract.view<{ term: number }>("basis", {}, "confirmed");
  const type =
    contract.methods.find(({ name }) => name === "propose_on")?.inputs[0]?.type ?? "unit";
  // The fund's action is its order, and an empty option.
  const body =
    "kind" in action ? [encodeValue(type, action), Uint8Array.of(0)] : [encodeValue(type, action)];
  return bytesToHex(
    blake3(join([addressBytes(contract.info.address), integer("u32", term), ...body])),
  );
}

/** The calls that are carrying proposals out. A contract lists those as pending until they end. */
export async function runningProposals(
  client: Client,
  { treasury }: Board,
): Promise<Map<Hex, Computation>> {
  const running = new Map<Hex, Computation>();
  for (const live of (await client.at("confirmed").computations()).computations) {
    const contract = [treasury.fund, treasury.register, treasury.ballotBox].find(
      ({ info }) => info.address === live.contract,
    );
    if (!contract || !/^(approve|propose)/.test(live.method)) continue;
    const args = (await client.signedTransaction(live.id)).args as {
      proposal?: Hex;
      order?: object;
      action?: object;
    } | null;
    const action = args?.order ?? args?.action;
    const id = action ? await proposalId(contract, action) : args?.proposal;
    if (id) running.set(id, live);
  }
  return running;
}

export async function fateOf(
  client: Client,
  board: Board,
  proposal: Hex,
  level: Level,
): Promise<Fate> {
  const { fund, register, ballotBox } = board.treasury;
  const ask = async (contract: Contract, doneView?: string): Promise<Fate> => {
    if (contract.methods.some(({ name }) => name === "fate"))
      return (await contract.view<string>("fate", { proposal }, level)).toLowerCase() as Fate;
    // The modules of 0.4.0 record only what was done, and its ballots not even that.
    return doneView && (await contract.view(doneView, { proposal }, level)) ? "done" : "unknown";
  };
  const fates = await Promise.all([
    ask(register, "was_taken"),
    ask(fund, "payment_of"),
    ask(ballotBox),
  ]);
  if (fates[0] === "done" && (await isUnfinished(board, proposal, level))) return "unfinished";
  return (
    fates.find((fate) => fate !== "unknown") ??
    (await client.at(level).motionFate(register.info.address, proposal)) ??
    "unknown"
  );
}

async function isUnfinished(board: Board, id: Hex, level: Level): Promise<boolean> {
  const { register } = board.treasury;
  const [Import, Recover] = await Promise.all([
    board.unfinishedImport(level),
    register.view<{ from_ballots: string } | null>("recovery", {}, level),
  ]);
  if (Import) {
    const { revision, root, chunks } = Import;
    if (id === (await proposalId(register, { Import: { revision, root, chunks } }))) return true;
  }
  if (!Recover || Recover.from_ballots === "0" || id !== (await proposalId(register, { Recover })))
    return false;
  const [officer = ""] = (await board.officers()).addresses;
  return (await board.restOfRecovery(officer)) !== null;
}
