// One ballot: its question, the member's vote, and the tally.

import type { DetailedBallot, Treasury } from "../../client/index.ts";
import { useActors } from "../actors.ts";
import { useKey } from "../device.ts";
import { counted, moment, READERS } from "../format.ts";
import { SLOW, useLoad } from "../node.ts";
import { Card, Fact, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { KeyForm } from "../parts/keyform.tsx";
import { useActor, WhoseKey } from "../parts/member.tsx";
import { Result } from "../parts/result.tsx";
import { quorum, secrecy, weights } from "../parts/rules.ts";
import { Rebuilt } from "../parts/secret.tsx";
import { asShown, Stage, useTiming } from "../parts/stage.tsx";
import { Paged } from "../parts/table.tsx";
import { Vote } from "../parts/vote.tsx";
import { TreasuryLink } from "./treasury.tsx";

function Opened({ treasury, ballot }: { treasury: Treasury; ballot: DetailedBallot }) {
  const voter = useActor((who) => treasury.standing(ballot.id, who, "confirmed"));
  const [held, [first]] = [useKey(), useActors()];
  // A key file whose account is not known yet may be another's than the member who has signed in.
  const isPassedOver = held?.address === first && !!voter.value && voter.value !== first;
  const timing = useTiming(treasury, ballot);
  const open = timing?.open === true;
  const { text, choices, closes_ms } = ballot.question;
  return (
    <>
      <p class="question">
        <Text>{text}</Text>
      </p>
      <Result ballot={ballot} />
      {ballot.withdrawn && (
        <Notice tone="warn">The board has withdrawn this ballot, so it has no result.</Notice>
      )}
      {timing && !open && !ballot.tally && !ballot.withdrawn && (
        <Notice tone="plain">
          Voting has ended. The result shows here once an officer has had it tallied
          {ballot.secret && ", and the trustees have decrypted the totals"}.
        </Notice>
      )}
      <div class="pair">
        <Card title="Your vote">
          {held && isPassedOver && <WhoseKey treasury={treasury} ballot={ballot.id} held={held} />}
          <Loaded from={voter}>
            {(voter) =>
              voter ? <Vote key={voter} {...{ treasury, ballot, voter, open }} /> : <KeyForm />
            }
          </Loaded>
        </Card>
        <Card title="Details">
          <dl>
            <Fact name="Choices">
              <Paged items={choices} size={16} empty="None">
                {(page) => (
                  <ul>
                    {page.map((choice) => (
                      <li key={choice}>
                        <Text>{choice}</Text>
                      </li>
                    ))}
                  </ul>
                )}
              </Paged>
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
              {weights(ballot.rules)}, by the register as it was on the ballot's record date
            </Fact>
            {ballot.rules.seats > 1 && <Fact name="Seats">{ballot.rules.seats}</Fact>}
            <Fact name="Quorum">{quorum(ballot.rules)}</Fact>
            <Fact name="Votes">
              <Text>{ballot.secret ? secrecy(ballot.secret.secrecy) : `Open to ${READERS}.`}</Text>{" "}
              A later vote replaces an earlier one.
            </Fact>
          </dl>
        </Card>
      </div>
    </>
  );
}

async function find(treasury: Treasury, id: string) {
  const final = await treasury.detailedBallot(id);
  const confirmed = final?.closed ? final : await treasury.detailedBallot(id, "confirmed");
  return confirmed && asShown(confirmed, final);
}

/** With the code of a `spoiled` vote, it shows what that would have said. */
export function BallotPage(props: { treasury: Treasury; id: string; spoiled?: string }) {
  const { treasury, id, spoiled } = props;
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
        {(found) =>
          !found ? (
            none
          ) : spoiled ? (
            <Rebuilt ballot={found} code={spoiled} />
          ) : (
            <Opened treasury={treasury} ballot={found} />
          )
        }
      </Loaded>
    </>
  );
}
