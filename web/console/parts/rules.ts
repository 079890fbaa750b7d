// A ballot's rules in words, the same for the board and for the members.

import type { BallotRules, Secrecy } from "../../client/index.ts";
import { counted } from "../format.ts";

export function weights({ by_shares }: BallotRules): string {
  return by_shares ? "Votes are weighted by shares" : "Each member has one vote";
}

export function quorum({ quorum, by_shares }: BallotRules): string {
  if ("Ppm" in quorum) return `${quorum.Ppm / 10_000}% of all ${by_shares ? "shares" : "members"}`;
  return quorum.Members === "0" ? "none" : counted(quorum.Members, "member");
}

export function secrecy({ meeting, vote_unit }: Secrecy): string {
  const lots = vote_unit === "1" ? "" : ` Shares count in whole lots of ${vote_unit}.`;
  return `Votes are secret: the trustees of the meeting “${meeting}” decrypt only the totals.${lots}`;
}
