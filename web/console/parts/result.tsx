// What a ballot decided, and the votes for each choice.

import type { DetailedBallot } from "../../client/index.ts";
import { count, counted, percent, share } from "../format.ts";
import { Bar, Card, Notice } from "./basics.tsx";
import { Choice } from "./choices.tsx";
import { quorum } from "./rules.ts";
import { Paged } from "./table.tsx";

export function Result({ ballot }: { ballot: DetailedBallot }) {
  const { tally, result, rules } = ballot;
  if (!tally || !result) return null;
  const unit = rules.by_shares ? "shares" : "members";
  const weights = (rules.by_shares ? tally.shares : tally.voters).map(BigInt);
  const electorate = BigInt(rules.by_shares ? ballot.total_shares : ballot.members);
  const turnout = BigInt(result.turnout[unit]);
  const cast = turnout - BigInt(result.abstained[unit]);
  const open = rules.seats - result.chosen.length;
  const lines = [...weights.entries()];
  if (rules.slate) lines.sort(([, one], [, other]) => Number(other - one));
  const line = ([index, weight]: [number, bigint]) => (
    <div class="measure" key={index}>
      <div>
        <Choice ballot={ballot} marks={[index]} />
        <strong>{share(weight, cast)}</strong>
      </div>
      <Bar percent={percent(weight, cast)} label={`Part of the ${unit} that voted`} />
      <div class="soft">
        {[
          rules.by_shares && counted(`${weight}`, "share"),
          !(rules.by_shares && ballot.secret) && counted(tally.voters[index] ?? 0, "member"),
        ]
          .filter(Boolean)
          .join(", of ")}
      </div>
    </div>
  );
  return (
    <Card title="Result" aside={`${share(turnout, electorate)} of all ${unit} voted`}>
      {!result.has_quorum && (
        <Notice tone="warn">
          Nothing is decided, because the quorum of {quorum(rules)} was not reached.
        </Notice>
      )}
      {result.chosen.length > 0 && (
        <Notice tone="good">
          Chosen: <Choice ballot={ballot} marks={result.chosen} />
        </Notice>
      )}
      {result.tied.length > 0 && (
        <Notice tone="warn">
          Tied, and so not chosen: <Choice ballot={ballot} marks={result.tied} />
        </Notice>
      )}
      {result.has_quorum && open > 0 && (
        <Notice tone="warn">
          {result.chosen.length === 0
            ? "Nothing is decided."
            : `${counted(open, "seat")} not filled.`}
        </Notice>
      )}
      {ballot.struck !== "0" && (
        <Notice tone="warn">
          This leaves out {counted(ballot.struck, "vote")}, cast with keys that the board then said
          were not their members'.
        </Notice>
      )}
      <Paged items={lines} size={16} empty="">
        {(page) => page.map(line)}
      </Paged>
      <p class="soft">
        {count(result.turnout.members)} of {counted(ballot.members, "member")} took part.
        {result.has_quorum &&
          quorum(rules) !== "none" &&
          ` The quorum of ${quorum(rules)} was reached.`}
      </p>
      {result.abstained.members !== "0" && (
        <p class="soft">{counted(result.abstained.members, "member")} abstained.</p>
      )}
    </Card>
  );
}
