// What a gateway shows of the cooperative: its ballots, and the member's own part in its dividends.

import type { ComponentChildren as Children } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Address, type Key, messageOf, type Treasury } from "../../client/index.ts";
import { accountOf, adopt } from "../actors.ts";
import { useKey } from "../device.ts";
import { COOPERATIVE } from "../format.ts";
import { holdPass, useSignedIn } from "../gateway.ts";
import { SLOW, useLoad } from "../node.ts";
import { Ballots, listBallots, MemberStatement } from "../pages/treasury.tsx";
import { Card, Heading, Loaded, Notice } from "../parts/basics.tsx";
import { routes } from "../routes.ts";
import { AccountForm, SignIn, sentence } from "./parts.tsx";

/** Shows its children once the gateway will answer. An open key file signs in without a press. */
export function SignedIn({ children }: { children: (account: Address) => Children }) {
  const [account, key] = [useSignedIn(), useKey()];
  useEffect(() => {
    if (key && account !== accountOf(key)) holdPass(accountOf(key), key);
  }, [key, account]);
  return <>{account ? children(account) : <SignIn />}</>;
}

/** The chain leads from no key to its account, and a gateway finds no member by id. */
export function KeyFileAccount({ held }: { held: Key }) {
  const [error, setError] = useState<string | null>(null);
  const take = async (account: Address) => {
    const isOwn = await adopt(held, account).catch(messageOf);
    if (isOwn === true) location.hash = routes.member;
    else setError(isOwn || "this key opens no such account");
  };
  return (
    <Card title="If you claimed your account with this key">
      <AccountForm take={take} />
      {error && <Notice tone="bad">{sentence(error)}</Notice>}
    </Card>
  );
}

export function CooperativePage({ treasury, account }: { treasury: Treasury; account: Address }) {
  const ballots = useLoad(() => listBallots(treasury), [account], SLOW);
  return (
    <>
      <Heading title={COOPERATIVE?.name ?? ""} />
      <div class="pair">
        <Loaded from={ballots}>{(all) => <Ballots treasury={treasury} ballots={all} />}</Loaded>
        <Card title="Your statement">
          <MemberStatement treasury={treasury} who={{ Address: account }} />
        </Card>
      </div>
    </>
  );
}
