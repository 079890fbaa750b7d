// A treasury: its money, dividends and ballots, and any member's statement.

import type { ComponentChildren } from "preact";
import { bankedOf, isReturn, listOf, Treasury, type Who } from "../../client/index.ts";
import { noteVisit } from "../device.ts";
import { COOPERATIVE, count, shorten } from "../format.ts";
import { node, SETTLED, SLOW, useChain, useComputations, useLoad } from "../node.ts";
import {
  AccountLink,
  Card,
  Coins,
  Figure,
  Heading,
  Loaded,
  Notice,
  Text,
  unlessGateway,
} from "../parts/basics.tsx";
import { NoMatch, type Statement, useMember, useStatement } from "../parts/member.tsx";
import { Outgoings } from "../parts/outgoings.tsx";
import { Progress } from "../parts/progress.tsx";
import { MemberSearch } from "../parts/search.tsx";
import { asShown, type ShownBallot, Stage } from "../parts/stage.tsx";
import { Arithmetic } from "../parts/statement.tsx";
import { Paged, PagedTable } from "../parts/table.tsx";
import { routes } from "../routes.ts";

export function InTreasury({
  fund,
  children,
}: {
  fund: string;
  children: (treasury: Treasury) => ComponentChildren;
}) {
  const { chain } = useChain().status;
  const treasury = useLoad(
    async () => {
      const treasury = await Treasury.open(node, fund);
      if (treasury) noteVisit(chain, treasury.address);
      return treasury;
    },
    [fund],
    SETTLED,
  );
  const none = (
    <Notice tone="bad">
      There is no treasury at <Text>{fund}</Text>.
    </Notice>
  );
  return <Loaded from={treasury}>{(treasury) => (treasury ? children(treasury) : none)}</Loaded>;
}

export function TreasuryLink({ treasury: { address } }: { treasury: Treasury }) {
  return (
    <a href={routes.treasury(address)}>{COOPERATIVE?.name ?? `Treasury ${shorten(address)}`}</a>
  );
}

export function MemberStatement({ treasury, who }: { treasury: Treasury; who: Who }) {
  const show = ({ member, id, lines }: Statement) => (
    <>
      {member && (
        <p>
          Member{" "}
          <strong>
            <Text>{member.id}</Text>
          </strong>{" "}
          at <AccountLink address={member.address} /> holds <strong>{count(member.shares)}</strong>{" "}
          shares.
        </p>
      )}
      {("Id" in who ? who.Id !== member?.id : who.Address !== member?.address) && (
        <p>
          The register no longer has this {"Id" in who ? "id" : "address"}.{" "}
          {member
            ? "It was theirs before."
            : id && (
                <>
                  It was that of member <Text>{id}</Text>.
                </>
              )}
        </p>
      )}
      <Paged
        items={lines.filter(({ row, is_unknown }) => row || is_unknown).reverse()}
        size={3}
        empty="No dividend has paid them."
      >
        {(page) =>
          page.map(({ dividend, ...part }) => (
            <div key={dividend.order.id}>
              <h3>
                <a href={unlessGateway(routes.dividend(treasury.address, dividend.order.id))}>
                  <Text>{dividend.order.id}</Text>
                </a>
              </h3>
              <Arithmetic dividend={dividend} {...part} />
            </div>
          ))
        }
      </Paged>
    </>
  );
  return (
    <Loaded from={useStatement(treasury, who)}>
      {(found) => (found ? show(found) : <NoMatch treasury={treasury} who={who} />)}
    </Loaded>
  );
}

function Running({ treasury: { fund, register, ballotBox } }: { treasury: Treasury }) {
  const contracts = [fund, register, ballotBox].map(({ info }) => info.address);
  const all = useComputations().value?.computations ?? [];
  const own = all.filter(({ contract }) => contracts.includes(contract));
  if (own.length === 0) return null;
  return (
    <Card title="Running now">
      {own.map((live) => (
        <Progress key={live.id} live={live} />
      ))}
    </Card>
  );
}

export async function listBallots(treasury: Treasury) {
  const final = await treasury.ballots();
  const confirmed = await treasury.ballots("confirmed");
  return confirmed.map((ballot, index) => asShown(ballot, final[index]));
}

export function Ballots({ treasury, ballots }: { treasury: Treasury; ballots: ShownBallot[] }) {
  return (
    <Card title="Ballots">
      <PagedTable
        items={[...ballots].reverse()}
        empty="None has been opened."
        columns={[
          {
            name: "Question",
            cell: ({ id, question }) => (
              <a class="clamp" href={routes.ballot(treasury.address, id)}>
                <Text>{question.text}</Text>
              </a>
            ),
          },
          { name: "Name", cell: ({ id }) => <Text>{id}</Text> },
          {
            name: "Stage",
            kind: "number",
            cell: (ballot) => <Stage treasury={treasury} ballot={ballot} />,
          },
        ]}
      />
    </Card>
  );
}

export function TreasuryPage({ treasury }: { treasury: Treasury }) {
  const { address } = treasury;
  const [who, choose] = useMember(treasury);
  const books = useLoad(
    () =>
      Promise.all([
        node.account(address),
        treasury.summary(),
        treasury.officers(),
        treasury.dividends(),
        listBallots(treasury),
        treasury.pots(),
      ]),
    [address],
    SLOW,
  );
  return (
    <>
      <Heading title="Treasury" id={address}>
        <a class="button end" href={routes.join(address)}>
          New or lost phone
        </a>
      </Heading>
      <Loaded from={books}>
        {([{ balance }, summary, officers, dividends, ballots, pots]) => (
          <>
            {summary.import && summary.import.loaded < summary.import.chunks && (
              <Notice tone="warn">
                The register is half loaded, so nothing can be paid or weighed by it yet. If nobody
                is loading it, an officer can <a href={routes.board(address)}>finish the import</a>.
              </Notice>
            )}
            <div class="figures">
              <Figure label="Coins held" note={<a href={routes.account(address)}>verify</a>}>
                <Coins amount={balance} bare />
              </Figure>
              {pots && BigInt(pots.tax) > 0n && (
                <Figure label="Of which for tax">
                  <Coins amount={pots.tax} bare />
                </Figure>
              )}
              {pots && BigInt(pots.equity) > 0n && (
                <Figure label="Of which members' equity">
                  <Coins amount={pots.equity} bare />
                </Figure>
              )}
              {pots && BigInt(pots.total) > BigInt(pots.tax) + BigInt(pots.equity) && (
                <Figure label="Of which for the bank">
                  <Coins
                    amount={BigInt(pots.total) - BigInt(pots.tax) - BigInt(pots.equity)}
                    bare
                  />
                </Figure>
              )}
              <Figure label="Members">{count(summary.members)}</Figure>
              <Figure label="Shares">{count(summary.total_shares)}</Figure>
              <Figure
                label="Officers"
                note={
                  <>
                    {officers.threshold} must approve <a href={routes.board(address)}>proposals</a>
                  </>
                }
              >
                {officers.addresses.length}
              </Figure>
            </div>
            <Running treasury={treasury} />
            <div class="pair">
              <div class="stack">
                <Ballots treasury={treasury} ballots={ballots} />
                <Card title="Dividends">
                  <PagedTable
                    items={[...dividends].reverse()}
                    empty="None has been paid."
                    columns={[
                      {
                        name: "Name",
                        cell: ({ order }) => (
                          <a href={routes.dividend(address, order.id)}>
                            <Text>{order.id}</Text>
                            {isReturn(order) && " (returns, paid again)"}
                          </a>
                        ),
                      },
                      {
                        name: "Members",
                        kind: "number extra",
                        cell: ({ order, members }) => count(listOf(order)?.rows ?? members),
                      },
                      {
                        name: "Paid",
                        kind: "number",
                        cell: ({ order, paid }) => (
                          <Coins
                            amount={BigInt(paid) + BigInt(bankedOf(order)?.bank.total ?? 0)}
                            bare
                          />
                        ),
                      },
                    ]}
                  />
                </Card>
                <Outgoings treasury={treasury} />
              </div>
              <Card title="A member's statement">
                <MemberSearch found={choose} />
                {who && <MemberStatement treasury={treasury} who={who} />}
              </Card>
            </div>
          </>
        )}
      </Loaded>
    </>
  );
}
