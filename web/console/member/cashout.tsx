// Asking for money to be paid to one's bank account, and following what became of that.
//
// As with a payment, a request's nonce follows from its link, so each link asks once.

import { useState } from "preact/hooks";
import {
  type Amount,
  BadValue,
  type CashOut,
  type CashOutTerms,
  messageOf,
  nonceOf,
  parseCoins,
  type Treasury,
} from "../../client/index.ts";
import { CURRENCY, day, coins as inCoins } from "../format.ts";
import { confirmed, LIVE, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Reason, Text } from "../parts/basics.tsx";
import { Paged } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { ComingCashOuts } from "./coming.tsx";
import { sendAs } from "./membership.ts";
import { Act, sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { newOccasion, useEarlier, withPoint } from "./pay.tsx";

interface Props {
  member: Membership;
  treasury: Treasury;
}

type LinkProps = Props & { coins: string; occasion: string };

const NOT_OFFERED = "The cooperative does not offer this now.";

const STAGES = {
  Asked: "Waits for the next bank run",
  Cancelled: "Cancelled, and back in your balance",
  Exported: "In a bank run",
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

function Request({ member, treasury, coins, occasion }: LinkProps) {
  const { genesis, moving } = useChain();
  const amount = parseCoins(coins, genesis.params.decimals);
  const nonce = nonceOf(JSON.stringify(["cash-out", amount, occasion]));
  const { reload, ...sent } = useEarlier(member.account, nonce);
  // Read once, so that the currency cannot change under the member's finger.
  const offer = useLoad(
    () => treasury.cashOutTerms(),
    [],
    () => null,
  );
  const ask = async (currency: string) => {
    const { action } = await treasury.prepareCashOut(member.account, amount, currency);
    await sendAs(member, action, nonce).finally(reload);
  };
  const state = ({ info }: NonNullable<typeof sent.value>) => {
    if (info === null)
      return (
        <Loaded from={offer}>
          {(terms) =>
            terms ? (
              <>
                <p>
                  You will be paid in <Text>{terms.currency}</Text>.
                </p>
                <Act primary work={() => ask(terms.currency)} disabled={!moving}>
                  Cash out
                </Act>
              </>
            ) : (
              <p>{NOT_OFFERED}</p>
            )
          }
        </Loaded>
      );
    if (info === "forgotten") return <Notice tone="plain">You asked for this long ago.</Notice>;
    if (!info.final) return <Notice tone="plain">It is on its way.</Notice>;
    if (!info.failure) return <Notice tone="good">You have asked for this.</Notice>;
    return (
      <Notice tone="bad">
        It was refused: <Reason>{info.failure.message}</Reason>.
      </Notice>
    );
  };
  return (
    <>
      <p class="large">
        <Coins amount={amount} />
      </p>
      <p class="soft">
        It leaves your balance at once. The amount is public, and your bank details are not.
      </p>
      <Loaded from={sent}>{state}</Loaded>
    </>
  );
}

/** Each of a member's cash-outs, once. It waits, is then confirmed, and is then final. */
async function cashOutsOf({ member, treasury }: Props) {
  const who = { Address: member.account };
  for (;;) {
    const waiting = await treasury.waitingCashOuts(member.account);
    const [recorded, final] = await Promise.all([
      treasury.cashOutsOf(who, "confirmed"),
      treasury.cashOutsOf(who, "final"),
    ]);
    // One that stopped waiting between these reads could be counted twice.
    const still = waiting.length > 0 ? await treasury.waitingCashOuts(member.account) : [];
    if (still.length !== waiting.length) continue;
    const recent = recorded.filter((it) => !final.some(({ number }) => number === it.number));
    return { coming: [...waiting, ...recent.map(({ amount }) => amount)], final };
  }
}

function Earlier({ member, treasury }: Props) {
  const load = () => cashOutsOf({ member, treasury });
  const cancel = async (number: string) =>
    sendAs(member, (await treasury.prepareCancelCashOut(member.account, number)).action);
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
      {stage === "Asked" && <Act work={() => cancel(number)}>Cancel it</Act>}
    </div>
  );
  return (
    <Loaded from={useLoad(load, [member.account], LIVE)}>
      {({ coming, final }) => (
        <>
          <ComingCashOuts amounts={coming} />
          {(final.length > 0 || coming.length === 0) && (
            <Paged
              items={final.toSorted((one, other) => Number(other.number) - Number(one.number))}
              size={10}
              empty="You have asked for none."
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
  return (
    <>
      <Heading title="Cash out" />
      <Card title="To your bank account">
        {props.coins ? <Request {...props} /> : <AmountForm {...props} />}
        <a href={routes.member}>Back to your money</a>
      </Card>
      <Card title="Your cash-outs">
        <Earlier {...props} />
      </Card>
    </>
  );
}
