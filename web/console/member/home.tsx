// A member's first page: their money, any open ballot, and what came in and went out.

import { useState } from "preact/hooks";
import { type Account, type AccountEntry, type Ballot, Treasury } from "../../client/index.ts";
import { day, shorten } from "../format.ts";
import { confirmed, type Loading, node, SETTLED, SLOW, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Text } from "../parts/basics.tsx";
import { useTiming } from "../parts/stage.tsx";
import { routes } from "../routes.ts";
import { ComingCashOuts, StrayCashOuts } from "./coming.tsx";
import type { Membership } from "./passkey.ts";

const PAGE_TRANSACTIONS = 20;
/** A refused cash-out stays here until two monthly bank runs have gone by. */
const STRAY_MS = 62 * 86_400_000;

function what({ reason, amount, counterparty }: AccountEntry, treasury: string): string {
  if (reason === "fee") return "Fee";
  if (reason === "taken_back") return "Taken back by the cooperative";
  const other = counterparty === treasury ? "the cooperative" : shorten(counterparty ?? "");
  return counterparty ? `${amount.startsWith("-") ? "To" : "From"} ${other}` : "Other";
}

function Entries({ member, before }: { member: Membership; before: string }) {
  const [more, setMore] = useState(false);
  const load = () => node.history(member.account, { before, limit: PAGE_TRANSACTIONS });
  // Once earlier pages hang from this one, a newer one would leave a gap above them.
  const page = useLoad(load, [member.account, before], before === "now" ? SLOW : SETTLED);
  const [kept, keep] = useState<typeof page>();
  const showMore = () => {
    keep(page);
    setMore(true);
  };
  return (
    <Loaded from={kept ?? page}>
      {({ entries, earlier }) => (
        <>
          {entries.length === 0 && !earlier && <p class="empty">Nothing yet.</p>}
          {entries.toReversed().map((entry, index) => (
            <a key={index} class="entry" href={routes.transaction(entry.transaction ?? "")}>
              <span>
                {what(entry, member.treasury)}
                <small class="soft">
                  {day(entry.time)}
                  {entry.memo && " · "}
                  <Text>{entry.memo ?? ""}</Text>
                </small>
              </span>
              <strong class={entry.amount.startsWith("-") ? undefined : "income"}>
                {entry.amount.startsWith("-") ? "−" : "+"}
                <Coins bare amount={entry.amount.replace("-", "")} />
              </strong>
            </a>
          ))}
          {earlier && more && <Entries member={member} before={earlier} />}
          {earlier && !more && (
            <button type="button" onClick={showMore}>
              Show earlier
            </button>
          )}
        </>
      )}
    </Loaded>
  );
}

function OpenBallot(props: { treasury: Treasury; ballot: Ballot; member: Membership }) {
  const { treasury, ballot, member } = props;
  const who = { Address: member.account };
  const standing = useLoad(() => treasury.standing(ballot.id, who, "confirmed"), [ballot.id], SLOW);
  const marks = useLoad(() => treasury.marks(ballot.id, who, "confirmed"), [ballot.id], SLOW);
  if (!useTiming(treasury, ballot)?.open || !standing.value) return null;
  return (
    <Card title="Open ballot">
      <p class="clamp">
        <Text>{ballot.question.text}</Text>
      </p>
      <a class="button" href={routes.ballot(treasury.address, ballot.id)}>
        {marks.value ? "See or change your vote" : "Vote"}
      </a>
    </Card>
  );
}

export type Balance = Loading<Account>;

/** The frame asks for this beside the node's status, since it draws no page before that has come. */
export function useBalance(member: Membership | null): Balance {
  const load = async () => (member ? node.account(member.account) : undefined);
  return useLoad(load, [member?.account], member ? SLOW : SETTLED);
}

export function HomePage({ member, found }: { member: Membership; found: Balance }) {
  const { account } = member;
  // Its contracts' interfaces are large, and on a slow link would hold the balance up.
  const hasBalance = !!found.value;
  const treasury = useLoad(
    async () => (hasBalance ? Treasury.open(confirmed, member.treasury) : undefined),
    [`${hasBalance}`],
    SETTLED,
  ).value;
  const ballots = useLoad(async () => (await treasury?.ballots()) ?? [], [treasury?.address], SLOW);
  const bank = useLoad(async () => treasury?.cashOutTerms(), [treasury?.address], SETTLED);
  const waiting = useLoad(
    async () => treasury?.waitingCashOuts(account),
    [treasury?.address, account],
    SLOW,
  );
  return (
    <>
      <Heading title="Your money" />
      <Card title="Balance">
        <Loaded from={found}>
          {({ balance }) => (
            <p class="large">
              <Coins amount={balance} />
            </p>
          )}
        </Loaded>
        <div class="actions">
          <a class="button primary" href={routes.pay()}>
            Pay
          </a>
          <a class="button" href={routes.request(account)}>
            Ask for a payment
          </a>
          {bank.value && (
            <a class="button" href={routes.cashOut()}>
              Cash out
            </a>
          )}
        </div>
      </Card>
      {treasury &&
        ballots.value
          ?.filter((it) => !it.closed)
          .map((it) => <OpenBallot key={it.id} treasury={treasury} ballot={it} member={member} />)}
      <Card title="In and out">
        <ComingCashOuts amounts={waiting.value ?? []} />
        <StrayCashOuts account={account} withinMs={STRAY_MS} />
        <Entries member={member} before="now" />
      </Card>
      <nav class="actions">
        <a class="button" href={routes.devices}>
          Your devices
        </a>
        <a class="button" href={routes.treasury(member.treasury)}>
          The cooperative
        </a>
        <a class="button" href={routes.account(account)}>
          Check the proof
        </a>
      </nav>
    </>
  );
}
