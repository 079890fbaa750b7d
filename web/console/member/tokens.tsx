// A member's tokens.
//
// Nothing on the chain lists an account's tokens, and anybody can issue one. So the console shows those that
// the gateway names and those that the member has asked for, and warns of any other.

import { useState } from "preact/hooks";
import { type Address, addressBytes, messageOf } from "../../client/index.ts";
import { COOPERATIVE, shorten } from "../format.ts";
import { node, SLOW, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice } from "../parts/basics.tsx";
import { routes } from "../routes.ts";
import { keep, recall } from "../storage.ts";
import { ComingPayments } from "./coming.tsx";
import { Entries } from "./entries.tsx";
import { AccountForm, sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";

const MAX_KEPT = 8;

const keptName = (account: Address) => `marrowgate.tokens.${account}`;
const kept = (account: Address) => recall(keptName(account), (text) => text.split(" ")) ?? [];
const known = (account: Address) => [
  ...new Set([...(COOPERATIVE?.tokens ?? []), ...kept(account)]),
];

function useBalanceIn(token: Address, account: Address) {
  return useLoad(() => node.tokenBalance(token, account), [token, account], SLOW);
}

function Holding({ token, account }: { token: Address; account: Address }) {
  const { value } = useBalanceIn(token, account);
  return (
    <a class="entry" href={routes.token(token)}>
      <span class="mono">{shorten(token)}</span>
      <strong>{value && <Coins bare amount={value.balance} />}</strong>
    </a>
  );
}

export function Holdings({ account }: { account: Address }) {
  const tokens = known(account);
  if (tokens.length === 0) return null;
  return (
    <Card title="Tokens">
      {tokens.map((token) => (
        <Holding key={token} {...{ token, account }} />
      ))}
    </Card>
  );
}

export function UnknownToken({ token, account }: { token: Address; account: Address }) {
  if (known(account).includes(token)) return null;
  return (
    <Notice tone="warn">
      This is not one of <a href={routes.tokens}>your tokens</a>. Anybody can issue one, so check
      its address.
    </Notice>
  );
}

export function TokensPage({ member: { account } }: { member: Membership }) {
  const [error, setError] = useState<string | null>(null);
  const take = async (token: Address) => {
    try {
      await node.token(token);
      keep(keptName(account), [...new Set([token, ...kept(account)])].slice(0, MAX_KEPT).join(" "));
      location.hash = routes.token(token);
    } catch (error) {
      setError(messageOf(error));
    }
  };
  return (
    <>
      <Heading title="Your tokens" />
      <Holdings account={account} />
      <Card title="Show another token">
        <AccountForm label="The token's address" take={take} />
        {error && <Notice tone="bad">{sentence(error)}</Notice>}
      </Card>
    </>
  );
}

export function TokenPage({ member, token }: { member: Membership; token: Address }) {
  addressBytes(token);
  const { account } = member;
  return (
    <>
      <Heading title="Token" id={token} />
      <UnknownToken {...{ token, account }} />
      <Card title="Balance">
        <Loaded from={useBalanceIn(token, account)}>
          {({ balance }) => (
            <p class="large">
              <Coins amount={balance} token={token} />
            </p>
          )}
        </Loaded>
        <div class="actions">
          <a class="button primary" href={routes.payIn(token)}>
            Pay
          </a>
          <a class="button" href={routes.request(account, token)}>
            Ask for a payment
          </a>
        </div>
      </Card>
      <Card title="In and out">
        <ComingPayments {...{ account, token }} />
        <Entries {...{ member, token }} />
      </Card>
      <a href={routes.member}>Back to your money</a>
    </>
  );
}
