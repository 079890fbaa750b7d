// What has become of a proposal.

import type { Computation, Hex, Level, MotionFate } from "./api.ts";
import type { Board } from "./board.ts";
import type { Client } from "./client.ts";
import type { Contract } from "./contract.ts";
import { type Basis, has, isLast, proposalId, wordOf } from "./line.ts";

/**
 * An import or a recovery is `unfinished` from its last approval until its last call, and an import may be
 * `replaced` meanwhile. Before rules 6 the register recorded that as a revocation, which leaves it `given up`.
 */
export type Fate = MotionFate | "unfinished" | "replaced" | "given up" | "done by another";

/** The calls that may be carrying proposals out. A contract lists those as pending until they end. */
export async function runningProposals(
  client: Client,
  board: Board,
): Promise<Map<Hex, Computation>> {
  const [running, { fund, register, ballotBox }] = [new Map<Hex, Computation>(), board.treasury];
  for (const live of (await client.at("confirmed").computations()).computations) {
    const contract = [fund, register, ballotBox].find(({ info }) => info.address === live.contract);
    const word = contract && (await wordOf(client, contract, live));
    if (!contract || !word || word.method.startsWith("revoke")) continue;
    const [listed, officers] = await Promise.all([board.listedBy(contract), board.officers()]);
    // Read last, so that it shows whatever has lapsed the others.
    const now = await contract.view<Basis>("basis", {}, "confirmed");
    const approvers = listed.find(({ id }) => id === word.proposal)?.approvers;
    if (await isLast(contract, word, approvers, officers, now)) running.set(word.proposal, live);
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
    if (has(contract, "fate"))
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
  if (fates[0] === "revoked") {
    if (has(register, "was_replaced") && (await register.view("was_replaced", { proposal }, level)))
      return "replaced";
    if (((await client.genesis()).rules ?? 0) < 6) return "given up";
  }
  const known = fates.find((fate) => fate !== "unknown");
  if (known) return known;
  const motion = await client.at(level).searchMotion(register.info.address, proposal);
  return motion?.by_another ? "done by another" : (motion?.fate ?? "unknown");
}

/** How often earlier proposals with this id are known to have been carried out. Only the register's can recur. */
export async function timesDoneBefore({ treasury }: Board, proposal: Hex): Promise<number> {
  const [{ register }, view] = [treasury, "times_taken_before"];
  return has(register, view) ? register.view(view, { proposal }, "confirmed") : 0;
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
