// Asking for money to be paid to one's bank account, and following what became of that.
//
// As with a payment, a request's nonce follows from its link, so each link asks once.

import { type CashOut, nonceOf, parseCoins, type Treasury } from "../../client/index.ts";
import { day } from "../format.ts";
import { LIVE, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Reason, Text } from "../parts/basics.tsx";
import { Paged } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { sendAs } from "./membership.ts";
import { Act } from "./parts.tsx";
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

function AmountForm({ treasury }: Props) {
  const review = (event: Event) => {
    event.preventDefault();
    const typed = `${new FormData(event.currentTarget as HTMLFormElement).get("coins")}`;
    location.hash = routes.cashOut(withPoint(typed.trim()), newOccasion());
  };
  return (
    <Loaded from={useLoad(() => treasury.cashOutTerms(), [], SLOW)}>
      {(terms) =>
        terms ? (
          <form class="stack" onSubmit={review}>
            <p>
              The cooperative pays you in <Text>{terms.currency}</Text>, at the bank account that it
              has on file. The least amount is <Coins amount={terms.minimum} />.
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

function Earlier({ member, treasury }: Props) {
  const load = () => treasury.cashOutsOf({ Address: member.account });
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
      {(all) => (
        <Paged
          items={all.toSorted((one, other) => Number(other.number) - Number(one.number))}
          size={10}
          empty="You have asked for none."
        >
          {(page) => page.map(line)}
        </Paged>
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
