// Paying, and asking for a payment.

import { useState } from "preact/hooks";
import {
  type Address,
  addressBytes,
  BadValue,
  MAX_MEMO_BYTES,
  messageOf,
  parseCoins,
} from "../../client/index.ts";
import { READERS } from "../format.ts";
import { useChain } from "../node.ts";
import { Card, Heading, Notice } from "../parts/basics.tsx";
import { parseRoute, routes } from "../routes.ts";
import { SharedLink, sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { Payment } from "./payment.tsx";
import { fits, newOccasion, referenceIn } from "./payments.ts";
import { Scanner } from "./scanner.tsx";
import { UnknownToken } from "./tokens.tsx";

/** As they stand in a link. The `parts` are its reference, and perhaps an occasion. */
export type Terms = [to?: string, coins?: string, ...parts: string[]];

/** Many phones offer only a comma. With three digits after it, it may mark thousands. */
export const withPoint = (typed: string) => typed.replace(/,(?=\d\d?$)/, ".");

/** The amount in base units. It throws if any of the terms is wrong. */
function check([to = "", coins = "", ...parts]: Terms, decimals: number): string {
  addressBytes(to);
  if (!fits(referenceIn(parts))) {
    throw new BadValue(
      `the reference is too long: it may have ${MAX_MEMO_BYTES} plain letters or digits, and fewer of other kinds. If a shop gave you this link, ask it for a new one`,
    );
  }
  const amount = parseCoins(coins, decimals);
  if (amount === "0") throw new BadValue("the amount must be more than nothing");
  return amount;
}

/** The page of a payment's link. The link alone says whether that is in coins or in a token. */
function linkedPage(link: string): string | null {
  const [page, ...terms] = parseRoute(link.slice(link.indexOf("#")));
  if (page === "pay-token" && terms[0]) return routes.payIn(terms[0], ...terms.slice(1));
  return page === "pay" ? routes.pay(...terms) : null;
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
    const linked = linkedPage(to);
    if (linked) return location.assign(linked);
    try {
      const terms: Terms = [to || props.terms[0], withPoint(coins), memo, newOccasion()];
      check(terms, decimals);
      setError(null);
      props.take(terms);
    } catch (error) {
      setError(messageOf(error));
    }
  };
  const [to, coins, ...parts] = props.terms;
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
        Reference, which {READERS} can read
        <input name="memo" autocomplete="off" defaultValue={referenceIn(parts)} />
      </label>
      {error && <Notice tone="bad">{sentence(error)}</Notice>}
      <button type="submit" class="primary">
        {props.isPayee ? "Show the code" : "Continue"}
      </button>
    </form>
  );
}

export function PayPage(props: { member: Membership; terms: Terms; token?: Address }) {
  const { member, terms, token } = props;
  if (token !== undefined) addressBytes(token);
  const { decimals } = useChain().genesis.params;
  const [{ account }, [to = "", coins, ...parts]] = [member, terms];
  const review = (terms: Terms) => {
    location.hash = routes.payIn(token, ...terms);
  };
  const scanned = (text: string) =>
    location.assign(linkedPage(text) ?? routes.payIn(token, ...addressTerms(text)));
  return (
    <>
      <Heading title={token ? "Pay in a token" : "Pay"} />
      {token && <UnknownToken {...{ token, account }} />}
      {coins ? (
        <Payment
          key={account}
          bill={{ account, to: to.toLowerCase(), amount: check(terms, decimals), token, parts }}
          coins={coins}
        />
      ) : (
        <Card title="New payment">
          <Scanner take={scanned} />
          <TermsForm terms={terms} take={review} />
        </Card>
      )}
    </>
  );
}

export function RequestPage({ address, token }: { address: Address; token?: Address }) {
  addressBytes(address);
  if (token) addressBytes(token);
  const [terms, setTerms] = useState<Terms>([address]);
  return (
    <>
      <Heading above={token && `In the token ${token}`} title="Ask for a payment" id={address} />
      <Card title={terms[1] ? `For ${terms[1]}` : "For any amount"}>
        <SharedLink route={routes.payIn(token, ...terms)} label="The code that pays this account" />
      </Card>
      <Card title="For a certain amount">
        <TermsForm isPayee terms={[address]} take={setTerms} />
      </Card>
    </>
  );
}
