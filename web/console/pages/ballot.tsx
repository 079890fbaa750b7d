// One ballot: its question, the member's vote, and the tally.

import type { Ballot, Treasury } from "../../client/index.ts";
import { counted, moment, percent, share } from "../format.ts";
import { useActor } from "../member/membership.ts";
import { SLOW, useLoad } from "../node.ts";
import { Bar, BlockLink, Card, Fact, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { KeyForm } from "../parts/keyform.tsx";
import { asShown, Stage, useTiming } from "../parts/stage.tsx";
import { Vote } from "../parts/vote.tsx";
import { TreasuryLink } from "./treasury.tsx";

function Result({ ballot, tally }: { ballot: Ballot; tally: NonNullable<Ballot["tally"]> }) {
  const cast = tally.shares.reduce((sum, shares) => sum + BigInt(shares), 0n);
  return (
    <Card title="Result" aside={`${share(cast, BigInt(ballot.total_shares))} of all shares voted`}>
      {ballot.question.choices.map((choice, index) => {
        const shares = tally.shares[index] ?? "0";
        const part = percent(BigInt(shares), cast);
        return (
          <div class="measure" key={choice}>
            <div>
              <strong>
                <Text>{choice}</Text>
              </strong>
              <strong>{share(BigInt(shares), cast)}</strong>
            </div>
            <Bar percent={part} label="Part of the shares that voted" />
            <div class="soft">
              {counted(shares, "share")}, of {counted(tally.voters[index] ?? 0, "member")}
            </div>
          </div>
        );
      })}
    </Card>
  );
}

function Opened({ treasury, ballot }: { treasury: Treasury; ballot: Ballot }) {
  const [key, timing] = [useActor(), useTiming(treasury, ballot)];
  const open = timing?.open === true;
  const { text, choices, closes_ms } = ballot.question;
  return (
    <>
      <p class="question">
        <Text>{text}</Text>
      </p>
      {ballot.tally && <Result ballot={ballot} tally={ballot.tally} />}
      {timing && !open && !ballot.tally && (
        <Notice tone="plain">
          Voting has ended. The result shows here once an officer has had it tallied.
        </Notice>
      )}
      <div class="pair">
        <Card title="Your vote">
          {key ? (
            <Vote
              key={key.address}
              treasury={treasury}
              ballot={ballot}
              voter={key.address}
              open={open}
            />
          ) : (
            <KeyForm />
          )}
        </Card>
        <Card title="Details">
          <dl>
            <Fact name="Choices">
              <ul>
                {choices.map((choice) => (
                  <li key={choice}>
                    <Text>{choice}</Text>
                  </li>
                ))}
              </ul>
            </Fact>
            <Fact name="Deadline">
              {closes_ms === null ? "None: the officers close it" : moment(closes_ms)}
              {timing?.deadline && timing.deadline !== closes_ms && (
                <strong>, moved to {moment(timing.deadline)} because the chain had halted</strong>
              )}
            </Fact>
            <Fact name="Electorate">
              {counted(ballot.members, "member")}, with {counted(ballot.total_shares, "share")}
            </Fact>
            <Fact name="Weights">
              Shares as of block <BlockLink height={ballot.height} />
            </Fact>
            <Fact name="Votes">Public. A later vote replaces an earlier one.</Fact>
          </dl>
        </Card>
      </div>
    </>
  );
}

async function find(treasury: Treasury, id: string) {
  const final = await treasury.ballot(id);
  const confirmed = final?.closed ? final : await treasury.ballot(id, "confirmed");
  return confirmed && asShown(confirmed, final);
}

export function BallotPage({ treasury, id }: { treasury: Treasury; id: string }) {
  const ballot = useLoad(
    () => find(treasury, id),
    [id],
    (found) => (found?.tally ? null : SLOW()),
  );
  const none = <Notice tone="warn">No ballot of this name has been opened.</Notice>;
  return (
    <>
      <Heading
        above={
          <>
            <TreasuryLink treasury={treasury} /> / Ballot
          </>
        }
        title={id}
      >
        {ballot.value && <Stage treasury={treasury} ballot={ballot.value} />}
      </Heading>
      {ballot.value?.isOpeningFinal === false && (
        <Notice tone="warn">The opening of this ballot is not final yet.</Notice>
      )}
      <Loaded from={ballot}>
        {(found) => (found ? <Opened treasury={treasury} ballot={found} /> : none)}
      </Loaded>
    </>
  );
}
