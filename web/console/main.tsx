// The frame around every page: the header, what is wrong with the node, and the choice of page.

import { type ComponentChildren, Fragment, render } from "preact";
import { useErrorBoundary } from "preact/hooks";
import { messageOf, type Treasury } from "../client/index.ts";
import { BoardPage, ProposalPage } from "./board/pages.tsx";
import { useKey } from "./device.ts";
import { COOPERATIVE, shorten } from "./format.ts";
import { useMayRead } from "./gateway.ts";
import { Banner, useHealth } from "./health.tsx";
import { CashOutPage } from "./member/cashout.tsx";
import { ClaimPage, JoinByAddressPage, JoinPage } from "./member/claim.tsx";
import { CooperativePage, SignedIn } from "./member/cooperative.tsx";
import { AddKeyPage, DevicesPage, Warnings } from "./member/devices.tsx";
import { type Balance, HomePage, useBalance } from "./member/home.tsx";
import { useMembership } from "./member/membership.ts";
import { ForMember } from "./member/parts.tsx";
import { PayPage, RequestPage, type Terms } from "./member/pay.tsx";
import { TokenPage, TokensPage } from "./member/tokens.tsx";
import { ChainContext, node } from "./node.ts";
import { AccountPage } from "./pages/account.tsx";
import { BallotPage } from "./pages/ballot.tsx";
import { BlockPage } from "./pages/block.tsx";
import { DividendPage } from "./pages/dividend.tsx";
import { KeyPage } from "./pages/key.tsx";
import { OverviewPage } from "./pages/overview.tsx";
import { ProducersPage } from "./pages/producers.tsx";
import { TransactionPage } from "./pages/transaction.tsx";
import { InTreasury, TreasuryPage } from "./pages/treasury.tsx";
import { Heading, Notice, Text } from "./parts/basics.tsx";
import { Search } from "./parts/search.tsx";
import { parseRoute, routes, useHash } from "./routes.ts";

function memberPage(page: string | undefined, parts: string[], hash: string) {
  const [subject = "", id = ""] = parts;
  switch (page) {
    case "claim":
      return <ClaimPage link={hash} />;
    case "join":
      if (COOPERATIVE)
        return <JoinByAddressPage fund={COOPERATIVE.fund} account={id} lost={parts[2]} />;
      return (
        <InTreasury fund={subject}>
          {(it) => <JoinPage treasury={it} id={id} lost={parts[2]} />}
        </InTreasury>
      );
    case "request":
      return <RequestPage address={subject} token={id || undefined} />;
    case "token":
      return (
        <ForMember>
          {(it) =>
            subject ? (
              <TokenPage member={it} token={subject.toLowerCase()} />
            ) : (
              <TokensPage member={it} />
            )
          }
        </ForMember>
      );
    case "pay-token":
      return (
        <ForMember>
          {(it) => (
            <PayPage member={it} token={subject.toLowerCase()} terms={parts.slice(1) as Terms} />
          )}
        </ForMember>
      );
    case "devices":
      return <ForMember>{(it) => <DevicesPage member={it} />}</ForMember>;
    case "cash-out":
      return (
        <ForMember>
          {(it) => (
            <InTreasury fund={it.treasury}>
              {(treasury) => (
                <CashOutPage member={it} treasury={treasury} coins={subject} occasion={id} />
              )}
            </InTreasury>
          )}
        </ForMember>
      );
    case "add-key":
      return (
        <ForMember>
          {(it) => <AddKeyPage member={it} added={id || subject} meant={id && subject} />}
        </ForMember>
      );
    case "pay":
      return <ForMember>{(it) => <PayPage member={it} terms={parts as Terms} />}</ForMember>;
  }
  return null;
}

/** The other pages that a gateway has. The first is that of a member who has a key file. */
function gatewayPage(
  page: string | undefined,
  [subject = "", id = "", spoiled]: string[],
  fund: string,
) {
  const within = (show: (treasury: Treasury, account: string) => ComponentChildren) => (
    <SignedIn>
      {(account) => (
        <InTreasury key={account} fund={fund}>
          {(it) => show(it, account)}
        </InTreasury>
      )}
    </SignedIn>
  );
  if (page === "key") return <KeyPage />;
  if (page === "transaction") return <SignedIn>{() => <TransactionPage id={subject} />}</SignedIn>;
  if (page === "ballot" && subject === fund)
    return within((it) => <BallotPage treasury={it} id={id} spoiled={spoiled} />);
  if (page === "" || page === "member" || (page === "treasury" && subject === fund))
    return within((it, account) => <CooperativePage treasury={it} account={account} />);
  return <NoSuchPage to={routes.member} words="Go to your account" />;
}

function NoSuchPage({ to, words }: { to: string; words: string }) {
  return (
    <div class="stack">
      <Heading title="Not found" />
      <Notice tone="bad">
        There is no such page. <a href={to}>{words}</a>.
      </Notice>
    </div>
  );
}

/** `home` is given if the page is a member's first. */
function Page({ hash, home }: { hash: string; home: Balance | null }) {
  const [error] = useErrorBoundary();
  if (error)
    return (
      <Notice tone="bad">
        This page cannot be shown: <Text>{messageOf(error)}</Text>
      </Notice>
    );
  const [page, ...parts] = parseRoute(hash);
  const [subject = "", id = ""] = parts;
  const forMembers = home ? (
    <ForMember>{(it) => <HomePage key={it.account} member={it} found={home} />}</ForMember>
  ) : (
    memberPage(page, parts, hash)
  );
  if (forMembers) return <div class="stack narrow">{forMembers}</div>;
  if (COOPERATIVE) return gatewayPage(page, parts, COOPERATIVE.fund);
  switch (page) {
    case "":
    case "chain":
      return <OverviewPage />;
    case "key":
      return <KeyPage />;
    case "producers":
      return <ProducersPage />;
    case "block":
      if (/^\d{1,15}$/.test(subject)) return <BlockPage height={Number(subject)} />;
      break;
    case "transaction":
      return <TransactionPage id={subject} />;
    case "account":
      return <AccountPage address={subject} />;
    case "treasury":
      return (
        <InTreasury fund={subject}>{(treasury) => <TreasuryPage treasury={treasury} />}</InTreasury>
      );
    case "board":
      return (
        <InTreasury fund={subject}>{(treasury) => <BoardPage treasury={treasury} />}</InTreasury>
      );
    case "proposal":
      if (!/^[\da-f]{64}$/.test(id)) break;
      return (
        <InTreasury fund={subject}>
          {(treasury) => <ProposalPage treasury={treasury} id={id} />}
        </InTreasury>
      );
    case "dividend":
      return (
        <InTreasury fund={subject}>
          {(treasury) => <DividendPage treasury={treasury} id={id} />}
        </InTreasury>
      );
    case "ballot":
      return (
        <InTreasury fund={subject}>
          {(treasury) => <BallotPage treasury={treasury} id={id} spoiled={parts[2]} />}
        </InTreasury>
      );
  }
  return <NoSuchPage to={routes.overview} words="See the chain" />;
}

function Console() {
  const [hash, key, member] = [useHash(), useKey(), useMembership()];
  const health = useHealth();
  const { chain } = health;
  const [page] = parseRoute(hash);
  const isHome = COOPERATIVE
    ? (page === "member" || page === "") && !key
    : page === "member" || (page === "" && !!member);
  const reader = useMayRead(member?.account) ? member : null;
  const balance = useBalance(isHome ? reader : null);
  return (
    <>
      <header class="top">
        <a class={COOPERATIVE ? "brand named" : "brand"} href="#/">
          <img src="icon.svg" alt="" width="26" height="26" />
          {COOPERATIVE?.name ?? "Marrowgate"}
        </a>
        {!COOPERATIVE && <Search />}
        {(member || COOPERATIVE) && !key ? (
          <a class="button" href={routes.member}>
            Your money
          </a>
        ) : (
          <a class="button" href={routes.key}>
            {key ? <span class="mono">{shorten(key.address)}</span> : "Your key"}
          </a>
        )}
      </header>
      <main>
        <Banner {...health} />
        {!chain && !health.trouble && <p class="soft">Loading…</p>}
        {chain && (
          // Nothing that was loaded on one timeline holds on the next.
          <ChainContext.Provider key={node.timeline} value={chain}>
            {reader && <Warnings member={reader} isJoining={page === "join"} />}
            <Fragment key={hash}>
              <Page hash={hash} home={isHome ? balance : null} />
            </Fragment>
          </ChainContext.Provider>
        )}
      </main>
      <footer>
        {chain && (
          <span>
            Version <Text>{chain.status.version}</Text>
          </span>
        )}
        {!COOPERATIVE && (
          <>
            <a href={routes.member}>Members</a>
            <a href={routes.overview}>Chain</a>
            <a href="openapi.json">API</a>
            <a href="metrics">Metrics</a>
          </>
        )}
      </footer>
    </>
  );
}

render(<Console />, document.body);
