// Asking for money to be paid to one's bank account, and following what became of that.
//
// As with a payment, a request's link is its name, so each link asks once. A cancel is named after its request.

import { useState } from "preact/hooks";
import {
  type Amount,
  BadValue,
  type CashOut,
  type CashOutTerms,
  messageOf,
  parseCoins,
  type TransactionInfo,
  type Treasury,
} from "../../client/index.ts";
import { CURRENCY, day, coins as inCoins, READERS } from "../format.ts";
import { confirmed, LIVE, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { Paged } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { isOver, signAndSend } from "../sent.ts";
import { ComingCashOuts, cashOutSubject, cashOutsOf, StrayCashOuts } from "./coming.tsx";
import { doneBy, SendOnce, seriesOf, useOnce } from "./once.tsx";
import { sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { withPoint } from "./pay.tsx";
import { newOccasion } from "./payments.ts";

interface Props {
  member: Membership;
  treasury: Treasury;
}

type LinkProps = Props & { coins: string; occasion: string };

/** The page reads a member's cash-outs once, so that its two cards never disagree. */
interface Listed {
  listed: ReturnType<typeof useLoad<Awaited<ReturnType<typeof cashOutsOf>>>>;
}

const NOT_OFFERED = "The cooperative does not offer this now.";

const STAGES = {
  Asked: "Waits for the next bank run",
  Cancelled: "Cancelled, and back in your balance",
  Exported: "Handed to the bank",
  Returned: "Returned by the bank, and back in your balance",
};

const least = ({ minimum, step }: CashOutTerms) =>
  BigInt(minimum) > BigInt(step) ? minimum : step;

/** Throws if the fund would refuse this many coins, or the member does not have them. */
function check(coins: string, terms: CashOutTerms, balance: Amount, decimals: number): void {
  const amount = BigInt(parseCoins(coins, decimals));
  const refusal = (words: string, limit: Amount) =>
    new BadValue(`${words} ${inCoins(limit, decimals)} ${CURRENCY}`);
  if (amount < BigInt(least(terms)))
    throw refusal("the amount is below the minimum of", least(terms));
  if (amount % BigInt(terms.step)) throw refusal("the bank pays only multiples of", terms.step);
  if (amount > BigInt(balance)) throw refusal("you have only", balance);
}

function AmountForm({ member, treasury }: Props) {
  const { decimals } = useChain().genesis.params;
  const [error, setError] = useState<string | null>(null);
  const review = async (event: Event, terms: CashOutTerms) => {
    event.preventDefault();
    const typed = `${new FormData(event.currentTarget as HTMLFormElement).get("coins")}`;
    const [coins, from] = [withPoint(typed.trim()), location.hash];
    try {
      check(coins, terms, (await confirmed.account(member.account)).balance, decimals);
      // The member may have left meanwhile, or pressed twice.
      if (location.hash === from) location.hash = routes.cashOut(coins, newOccasion());
    } catch (error) {
      setError(messageOf(error));
    }
  };
  return (
    <Loaded from={useLoad(() => treasury.cashOutTerms(), [], SLOW)}>
      {(terms) =>
        terms ? (
          <form class="stack" onSubmit={(event) => review(event, terms)}>
            <p>
              The cooperative pays you in <Text>{terms.currency}</Text>, at the bank account that it
              has on file. The least amount is <Coins amount={least(terms)} />.
            </p>
            <label class="field">
              Amount
              <input
                name="coins"
                required
                inputMode="decimal"
                autocomplete="off"
                pattern=" *\d+(\.\d+|,\d\d?)? *"
                title="An amount such as 12.50"
              />
            </label>
            {error && <Notice tone="bad">{sentence(error)}</Notice>}
            <button type="submit" class="primary">
              Continue
            </button>
          </form>
        ) : (
          <p>{NOT_OFFERED}</p>
        )
      }
    </Loaded>
  );
}

/** The series of a call to the fund. */
function callSeries({ member: { account }, treasury }: Props, name: string[]) {
  const isMeant = ({ contract }: TransactionInfo) => contract === treasury.address;
  return seriesOf({ account, name, isMeant });
}

/** Where a request that the fund accepted stands now. */
function Accepted({ listed, number }: Listed & { number: string }) {
  const stage = listed.value?.final.find((it) => it.number === number)?.stage;
  return (
    <Loaded from={listed}>
      {() =>
        stage === "Cancelled" || stage === "Returned" ? (
          <Notice tone="plain">
            This request was {stage.toLowerCase()}, so the bank will not pay it.
          </Notice>
        ) : (
          <Notice tone="good">You have asked for this.</Notice>
        )
      }
    </Loaded>
  );
}

function Request({ member, treasury, coins, occasion, listed }: LinkProps & Listed) {
  const { genesis, status } = useChain();
  const amount = parseCoins(coins, genesis.params.decimals);
  const name = ["cash-out", amount, occasion];
  const subject = cashOutSubject(status.chain, member.account);
  const once = useOnce(subject, name, () => callSeries({ member, treasury }, name));
  // Read once, so that the currency cannot change under the member's finger.
  const offer = useLoad(
    () => treasury.cashOutTerms(),
    [],
    () => null,
  );
  const sign = async (nonce: number) => {
    const currency = offer.value?.currency ?? "";
    const { action } = await treasury.prepareCashOut(member.account, amount, currency);
    const [link, time] = [routes.cashOut(coins, occasion), status.confirmed?.time];
    await signAndSend(member.account, action, { subject, name, link, time, amount }, { nonce });
  };
  const [shown, setShown] = useState<string[]>([]);
  const isUnsent = once.series.value?.user === null && once.own.every(isOver);
  const twin = once.attempts.find(
    (it) => it.amount === amount && !once.own.includes(it) && !isOver(it) && !shown.includes(it.id),
  );
  if (isUnsent && twin) {
    return (
      <>
        <Notice tone="warn">
          You may have asked for <Coins amount={amount} /> already, and that is not final yet.{" "}
          <a href={twin.link}>See that request</a>.
        </Notice>
        <Deliberate press={() => setShown([...shown, twin.id])}>Ask a second time</Deliberate>
      </>
    );
  }
  return (
    <>
      <p class="large">
        <Coins amount={amount} />
      </p>
      <p class="soft">
        It leaves your balance at once. The amount can be seen by {READERS}, and your bank details
        are not on the chain.
      </p>
      {once.series.value?.user === null && (
        <Loaded from={offer}>
          {(terms) =>
            terms ? (
              <p>
                You will be paid in <Text>{terms.currency}</Text>.
              </p>
            ) : (
              <p>{NOT_OFFERED}</p>
            )
          }
        </Loaded>
      )}
      <SendOnce
        primary
        once={once}
        done="accepted"
        button="Cash out"
        sign={sign}
        disabled={!offer.value}
      >
        {(series) =>
          doneBy(series) ? (
            <Accepted listed={listed} number={`${doneBy(series)?.result}`} />
          ) : (
            <Notice tone="plain">You asked for this long ago.</Notice>
          )
        }
      </SendOnce>
    </>
  );
}

/** The button that takes a request back, or what came of pressing it on any device. */
function Cancel({ member, treasury, number, isLate }: Props & { number: string; isLate: boolean }) {
  const name = ["cancel-cash-out", treasury.address, number];
  const subject = `${useChain().status.chain} ${name.join(" ")} ${member.account}`;
  const once = useOnce(subject, name, () => callSeries({ member, treasury }, name), isLate);
  const sign = async (nonce: number) => {
    const { action } = await treasury.prepareCancelCashOut(member.account, number);
    await signAndSend(member.account, action, { subject, name }, { nonce });
  };
  if (isLate) {
    const { user, failures = [] } = once.series.value ?? {};
    const wasTried = user || failures.length > 0 || once.own.length > 0;
    return wasTried ? (
      <Notice tone="bad">Too late to cancel: the bank run came first.</Notice>
    ) : null;
  }
  return (
    <>
      {once.series.value?.user && <p>You have asked to cancel this.</p>}
      <SendOnce once={once} done="cancelled" button="Cancel it" sign={sign}>
        {() => null}
      </SendOnce>
    </>
  );
}

function Earlier({ member, treasury, listed }: Props & Listed) {
  const line = ({ number, amount, stage, time_ms }: CashOut) => (
    <div key={number} class="stack">
      <div class="entry">
        <span>
          {STAGES[stage]}
          <small class="soft">{day(Number(time_ms))}</small>
        </span>
        <strong>
          <Coins bare amount={amount} />
        </strong>
      </div>
      {(stage === "Asked" || stage === "Exported") && (
        <Cancel key={stage} {...{ member, treasury, number }} isLate={stage === "Exported"} />
      )}
    </div>
  );
  return (
    <Loaded from={listed}>
      {({ coming, final }) => (
        <>
          <ComingCashOuts amounts={coming} />
          {(final.length > 0 || coming.length === 0) && (
            <Paged
              items={final.toSorted((one, other) => Number(other.number) - Number(one.number))}
              size={10}
              empty="The cooperative has recorded none."
            >
              {(page) => page.map(line)}
            </Paged>
          )}
        </>
      )}
    </Loaded>
  );
}

export function CashOutPage(props: LinkProps) {
  const listed = useLoad(
    () => cashOutsOf(props.treasury, props.member.account),
    [props.member.account],
    LIVE,
  );
  return (
    <>
      <Heading title="Cash out" />
      <Card title="To your bank account">
        {props.coins ? <Request {...props} listed={listed} /> : <AmountForm {...props} />}
        <a href={routes.member}>Back to your money</a>
      </Card>
      <Card title="Your cash-outs">
        <StrayCashOuts account={props.member.account} />
        <Earlier {...props} listed={listed} />
      </Card>
    </>
  );
}
