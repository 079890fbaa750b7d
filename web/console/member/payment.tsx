// One payment: its terms, whether it has been made, and the button that makes it.
//
// Its link is its name, so it is paid once. Paying again takes a new link, and a press of its own.

import { useRef } from "preact/hooks";
import { moment } from "../format.ts";
import { confirmed, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Fact, Notice, Text } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { routes } from "../routes.ts";
import { type Attempt, isOver, signAndSend, troubleOf } from "../sent.ts";
import { useWatched, Watched } from "../storage.ts";
import { paymentSubject } from "./coming.tsx";
import { doneBy, type Once, SendOnce, useOnce } from "./once.tsx";
import {
  actionOf,
  type Bill,
  type BillRecord,
  nameOf,
  newOccasion,
  recordOf,
  referenceIn,
  TWIN_MS,
} from "./payments.ts";

const AGAIN = "Pay it a second time";

/** The link that the member has chosen to pay, and the payments like it that they had been shown. */
const meantAgain = new Watched({ link: "", shown: [] as string[] });

const Receipt = ({ id }: { id: string }) => <a href={routes.transaction(id)}>See the receipt</a>;

/** The payments that an unpaid link may ask for again, each with an id and what to say of it. */
function* likePayments({ series, attempts, own }: Once<BillRecord>, now: number) {
  const { twin, isStartSent } = series.value ?? {};
  const others = attempts.filter((it) => !own.includes(it));
  const noted = ({ id, time = 0, link }: Attempt) => ({
    id,
    words: (
      <>
        This may have been paid. You sent the same amount to this address, with the same reference,
        on {moment(time)}. <a href={link}>See that payment</a>.
      </>
    ),
  });
  yield* others.filter((it) => !isOver(it)).map(noted);
  if (typeof twin === "object") {
    const id = twin.transaction ?? "";
    const words = (
      <>
        You paid the same amount to this address, with the same reference, on {moment(twin.time)}.{" "}
        <Receipt id={id} />.
      </>
    );
    yield { id, words };
  } else {
    const isPaid = (it: Attempt) => isOver(it) && !troubleOf(it) && now - (it.time ?? 0) < TWIN_MS;
    yield* others.filter(isPaid).slice(-1).map(noted);
  }
  if (isStartSent) {
    const words =
      "This may have been paid, with only the start of its reference. See your list, or ask the payee.";
    yield { id: "start", words };
  }
}

export function Payment({ bill, coins }: { bill: Bill; coins: string }) {
  const [{ status }, { account, to, amount, token, parts }] = [useChain(), bill];
  const [memo, name, link] = [
    referenceIn(parts),
    nameOf(bill),
    routes.payIn(token, to, coins, ...parts),
  ];
  const subject = `${paymentSubject(status.chain, account, token)}${to} ${amount} ${memo}`;
  const time = status.confirmed?.time ?? 0;
  const once = useOnce(subject, name, () => recordOf(bill, time));
  const record = once.series.value;
  const wasUnpaid = useRef(false);
  wasUnpaid.current ||= !!record && !doneBy(record);
  const read = async () =>
    token ? confirmed.tokenBalance(token, account) : confirmed.account(account);
  const balance = useLoad(read, [account, token], SLOW).value?.balance;
  const isUnsent = record?.user === null && !once.isBehind && once.own.every(isOver);
  const isShort = isUnsent && balance !== undefined && BigInt(balance) < BigInt(amount);
  const meant = useWatched(meantAgain);
  const shown = meant.link === link ? meant.shown : [];
  // A try that is in doubt is safe to send again only while no twin has paid the bill.
  const isOvertaken = record?.user === null && typeof record.twin === "object";
  const warning =
    (isUnsent || isOvertaken) &&
    [...likePayments(once, time)].find(({ id }) => !shown.includes(id));
  const sign = (nonce: number) =>
    signAndSend(account, actionOf(bill), { subject, name, link, time, amount }, { nonce });
  const payAgain = (record: BillRecord) => {
    const link = routes.payIn(token, to, coins, memo, newOccasion());
    meantAgain.value = { link, shown: [doneBy(record)?.id ?? ""] };
    location.replace(link);
  };
  const payDespite = (id: string) => {
    meantAgain.value = { link, shown: [...shown, id] };
  };
  const past = (record: BillRecord) => {
    const paid = doneBy(record);
    if (!paid)
      return (
        <Notice tone="warn">You sent this long ago. See your list before you pay it again.</Notice>
      );
    const date = record.time === undefined ? "long ago" : `on ${moment(record.time)}`;
    // A link with no reference may hang beside a till, and serve every sale.
    return memo || wasUnpaid.current ? (
      <Notice tone="good">
        You have paid this. That was {date}. <Receipt id={paid.id} />.
      </Notice>
    ) : (
      <Notice tone="warn">
        You paid by this link {date}. <Receipt id={paid.id} />. It has no reference, so a new
        purchase takes a new payment.
      </Notice>
    );
  };
  return (
    <Card title="Payment">
      <p class="large">
        <Coins amount={amount} token={token} />
      </p>
      <dl>
        <Fact name="To">
          <span class="mono">{to}</span>
        </Fact>
        {token && (
          <Fact name="Token">
            <span class="mono">{token}</span>
          </Fact>
        )}
        {memo && (
          <Fact name="Reference">
            <Text>{memo}</Text>
          </Fact>
        )}
      </dl>
      {isShort && !warning && (
        <Notice tone="warn">
          You have only <Coins amount={balance} token={token} />.
        </Notice>
      )}
      {isUnsent && record.twin === "forgotten" && record.failures.length > once.own.length && (
        <Notice tone="warn">
          This node cannot tell whether you have paid by another link since. Ask the payee first.
        </Notice>
      )}
      {warning ? (
        <>
          <Notice tone="warn">{warning.words}</Notice>
          <Deliberate press={() => payDespite(warning.id)}>{AGAIN}</Deliberate>
        </>
      ) : (
        <SendOnce primary once={once} done="paid" button="Pay" sign={sign} disabled={isShort}>
          {(record) => (
            <>
              {past(record)}
              <Deliberate press={() => payAgain(record)}>{AGAIN}</Deliberate>
            </>
          )}
        </SendOnce>
      )}
      <a href={routes.member}>Back to your money</a>
    </Card>
  );
}
