// Paying, and asking for a payment.
//
// A payment's page has its terms in its link, and its nonce follows from them. So however often it
// is pressed, reloaded or opened on another device, it is paid once. Paying again takes a new link.

import { bytesToHex, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { useState } from "preact/hooks";
import {
  type Address,
  addressBytes,
  BadValue,
  MAX_MEMO_BYTES,
  messageOf,
  nonceOf,
  parseCoins,
  Refused,
  type TransactionInfo,
} from "../../client/index.ts";
import { confirmed, LIVE, node, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Fact, Heading, Loaded, Notice, Reason, Text } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { parseRoute, routes } from "../routes.ts";
import { sendAs } from "./membership.ts";
import { Act, SharedLink, sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { Scanner } from "./scanner.tsx";

/** As they stand in a link. The `occasion` tells apart payments whose other terms are the same. */
export type Terms = [to?: string, coins?: string, memo?: string, occasion?: string];

export const newOccasion = () => bytesToHex(randomBytes(8));

/** Many phones offer only a comma. With three digits after it, it may mark thousands. */
export const withPoint = (typed: string) => typed.replace(/,(?=\d\d?$)/, ".");

/** The amount in base units. It throws if any of the terms is wrong. */
function check([to = "", coins = "", memo = ""]: Terms, decimals: number): string {
  addressBytes(to);
  if (utf8ToBytes(memo).length > MAX_MEMO_BYTES) {
    throw new BadValue(`the reference is too long: it may have about ${MAX_MEMO_BYTES} letters`);
  }
  const amount = parseCoins(coins, decimals);
  if (amount === "0") throw new BadValue("the amount must be more than nothing");
  return amount;
}

function linkedTerms(link: string): Terms | null {
  const [page, ...terms] = parseRoute(link.slice(link.indexOf("#"))) ?? [];
  return page === "pay" ? (terms as Terms) : null;
}

function addressTerms(scanned: string): Terms {
  if (!/^mg1/i.test(scanned)) throw new BadValue("that code is not a payment");
  addressBytes(scanned);
  return [scanned];
}

function TermsForm(props: { terms: Terms; isPayee?: boolean; take: (terms: Terms) => void }) {
  const { decimals } = useChain().genesis.params;
  const [error, setError] = useState<string | null>(null);
  const submit = (event: Event) => {
    event.preventDefault();
    const form = new FormData(event.currentTarget as HTMLFormElement);
    const [to = "", coins = "", memo = ""] = ["to", "coins", "memo"].map((it) =>
      `${form.get(it) ?? ""}`.trim(),
    );
    const linked = linkedTerms(to);
    if (linked) return props.take(linked);
    try {
      const terms: Terms = [to || props.terms[0], withPoint(coins), memo, newOccasion()];
      check(terms, decimals);
      setError(null);
      props.take(terms);
    } catch (error) {
      setError(messageOf(error));
    }
  };
  const [to, coins, memo] = props.terms;
  return (
    <form class="stack" onSubmit={submit}>
      {!props.isPayee && (
        <label class="field">
          Address or payment link
          <input name="to" required defaultValue={to} autocapitalize="off" spellcheck={false} />
        </label>
      )}
      <label class="field">
        Amount
        <input name="coins" inputMode="decimal" autocomplete="off" defaultValue={coins} />
      </label>
      <label class="field">
        Reference, which anyone can read
        <input name="memo" autocomplete="off" defaultValue={memo} />
      </label>
      {error && <Notice tone="bad">{sentence(error)}</Notice>}
      <button type="submit" class="primary">
        {props.isPayee ? "Show the code" : "Continue"}
      </button>
    </form>
  );
}

/** What has used the nonce: nothing, a transaction, or one that the node has forgotten. */
async function earlier(
  account: Address,
  nonce: number,
): Promise<TransactionInfo | "forgotten" | null> {
  try {
    return await node.transactionByNonce(account, nonce);
  } catch (error) {
    if (error instanceof Refused && error.code === "history_unavailable") return "forgotten";
    throw error;
  }
}

export function useEarlier(account: Address, nonce: number) {
  return useLoad(
    async () => ({ info: await earlier(account, nonce) }) as const,
    [nonce],
    ({ info }) => (info === "forgotten" || info?.final ? null : LIVE()),
  );
}

function Payment({ member, terms }: { member: Membership; terms: Terms }) {
  const { genesis, moving } = useChain();
  const [to = "", coins, memo = "", occasion = ""] = terms;
  const amount = check(terms, genesis.params.decimals);
  const nonce = nonceOf(JSON.stringify([to.toLowerCase(), amount, memo, occasion]));
  const { reload, ...sent } = useEarlier(member.account, nonce);
  const balance = useLoad(() => confirmed.account(member.account), [], SLOW).value?.balance;
  const isShort = balance !== undefined && BigInt(balance) < BigInt(amount);
  const action = { type: "transfer", to, amount, ...(memo && { memo }) } as const;
  const pay = () => sendAs(member, action, nonce).finally(reload);
  const again = (label: string) => (
    <Deliberate press={() => location.replace(routes.pay(to, coins, memo, newOccasion()))}>
      {label}
    </Deliberate>
  );
  const state = ({ info }: NonNullable<typeof sent.value>) => {
    if (info === null) {
      return (
        <>
          {isShort && (
            <Notice tone="warn">
              You have only <Coins amount={balance} />.
            </Notice>
          )}
          <Act primary work={pay} disabled={isShort || !moving}>
            Pay
          </Act>
        </>
      );
    }
    if (info === "forgotten") {
      return (
        <>
          <Notice tone="warn">
            You sent this long ago. See your list before you pay it again.
          </Notice>
          {again("Pay it again")}
        </>
      );
    }
    if (!info.final)
      return <Notice tone="plain">It is on its way. You can close this page.</Notice>;
    return info.failure ? (
      <>
        <Notice tone="bad">
          It was not paid: <Reason>{info.failure.message}</Reason>.
        </Notice>
        {again("Try again")}
      </>
    ) : (
      <>
        <Notice tone="good">
          You have paid this. <a href={routes.transaction(info.id)}>See the receipt</a>.
        </Notice>
        {again("Pay it a second time")}
      </>
    );
  };
  return (
    <Card title="Payment">
      <p class="large">
        <Coins amount={amount} />
      </p>
      <dl>
        <Fact name="To">
          <span class="mono">{to}</span>
        </Fact>
        {memo && (
          <Fact name="Reference">
            <Text>{memo}</Text>
          </Fact>
        )}
      </dl>
      <Loaded from={sent}>{state}</Loaded>
      <a href={routes.member}>Back to your money</a>
    </Card>
  );
}

export function PayPage({ member, terms }: { member: Membership; terms: Terms }) {
  const review = (terms: Terms) => {
    location.hash = routes.pay(...terms);
  };
  return (
    <>
      <Heading title="Pay" />
      {terms[1] ? (
        <Payment member={member} terms={terms} />
      ) : (
        <Card title="New payment">
          <Scanner take={(text) => review(linkedTerms(text) ?? addressTerms(text))} />
          <TermsForm terms={terms} take={review} />
        </Card>
      )}
    </>
  );
}

export function RequestPage({ address }: { address: Address }) {
  addressBytes(address);
  const [terms, setTerms] = useState<Terms>([address]);
  return (
    <>
      <Heading title="Ask for a payment" id={address} />
      <Card title={terms[1] ? `For ${terms[1]}` : "For any amount"}>
        <SharedLink route={routes.pay(...terms)} label="The code that pays this account" />
      </Card>
      <Card title="For a certain amount">
        <TermsForm isPayee terms={[address]} take={setTerms} />
      </Card>
    </>
  );
}
