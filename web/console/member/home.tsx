// A member's first page: their money, any open ballot, and what came in and went out.

import { type Account, type Ballot, Treasury } from "../../client/index.ts";
import { stir } from "../attention.ts";
import { COOPERATIVE } from "../format.ts";
import {
  confirmed,
  type Loading,
  node,
  PULSE,
  SETTLED,
  SLOW,
  useLoad,
  useOnChange,
} from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { useTiming } from "../parts/stage.tsx";
import { routes } from "../routes.ts";
import { ComingCashOuts, ComingPayments, cashOutsOf, StrayCashOuts } from "./coming.tsx";
import { Entries } from "./entries.tsx";
import type { Membership } from "./passkey.ts";
import { Holdings } from "./tokens.tsx";

/** A refused cash-out stays here until two monthly bank runs have gone by. */
const STRAY_MS = 62 * 86_400_000;

function OpenBallot(props: { treasury: Treasury; ballot: Ballot; member: Membership }) {
  const { treasury, ballot, member } = props;
  const who = { Address: member.account };
  const standing = useLoad(() => treasury.standing(ballot.id, who, "confirmed"), [ballot.id], SLOW);
  const cast = async () =>
    (await treasury.marks(ballot.id, who, "confirmed")) ??
    treasury.tracker(ballot.id, who, "confirmed");
  const vote = useLoad(cast, [ballot.id], SLOW);
  if (!useTiming(treasury, ballot)?.open || !standing.value) return null;
  return (
    <Card title="Open ballot">
      <p class="clamp">
        <Text>{ballot.question.text}</Text>
      </p>
      <a class="button" href={routes.ballot(treasury.address, ballot.id)}>
        {vote.value ? "See or change your vote" : "Vote"}
      </a>
    </Card>
  );
}

export type Balance = Loading<Account>;

/** The frame asks for this beside the node's status, since it draws no page before that has come. */
export function useBalance(member: Membership | null): Balance {
  const load = async () => (member ? node.account(member.account) : undefined);
  const found = useLoad(load, [member?.account], member ? PULSE.balance : SETTLED);
  useOnChange(found.value?.balance, stir);
  return found;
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
  const who = { Address: account };
  const hasBank = async () =>
    !!treasury &&
    (!!(await treasury.cashOutTerms()) || (await treasury.cashOutsOf(who)).length > 0);
  const bank = useLoad(hasBank, [treasury?.address], (has) => (has ? null : SLOW()));
  const { value: identity, error } = useLoad(
    async () => treasury?.identity(who),
    [treasury?.address],
    SLOW,
  );
  // A gateway tells a retired account only that it is one.
  const isMoved =
    error?.includes("moved you") || (identity?.member && identity.member.address !== account);
  const waiting = useLoad(
    async () => treasury && (await cashOutsOf(treasury, account)).coming,
    [treasury?.address, account],
    SLOW,
  );
  return (
    <>
      <Heading title="Your money">
        {identity && (
          <span class="soft">
            {identity.member ? "Member" : "Former member"}{" "}
            <Text>{identity.member?.id ?? identity.id}</Text>
          </span>
        )}
      </Heading>
      {isMoved && (
        <Notice tone="warn">
          The cooperative has moved you to a new account, which now gets your dividends and has your
          vote. If you cannot use that one, ask the cooperative.
        </Notice>
      )}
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
      <Holdings account={account} />
      <Card title="In and out">
        <ComingPayments account={account} />
        <ComingCashOuts amounts={waiting.value ?? []} />
        <StrayCashOuts account={account} withinMs={STRAY_MS} />
        <Entries member={member} />
      </Card>
      <nav class="actions">
        <a class="button" href={routes.devices}>
          Your devices
        </a>
        <a class="button" href={routes.tokens}>
          Your tokens
        </a>
        <a class="button" href={routes.treasury(member.treasury)}>
          The cooperative
        </a>
        {!COOPERATIVE && (
          <a class="button" href={routes.account(account)}>
            Check the proof
          </a>
        )}
      </nav>
    </>
  );
}
