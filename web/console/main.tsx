// The frame around every page: the header, what is wrong with the node, and the choice of page.

import { Fragment, render } from "preact";
import { useErrorBoundary } from "preact/hooks";
import { messageOf } from "../client/index.ts";
import { useKey } from "./device.ts";
import { shorten } from "./format.ts";
import { Banner, useHealth } from "./health.tsx";
import { ChainContext } from "./node.ts";
import { AccountPage } from "./pages/account.tsx";
import { BallotPage } from "./pages/ballot.tsx";
import { BlockPage } from "./pages/block.tsx";
import { DividendPage } from "./pages/dividend.tsx";
import { KeyPage } from "./pages/key.tsx";
import { OverviewPage } from "./pages/overview.tsx";
import { ProducersPage } from "./pages/producers.tsx";
import { TransactionPage } from "./pages/transaction.tsx";
import { InTreasury, TreasuryPage } from "./pages/treasury.tsx";
import { Notice, Text } from "./parts/basics.tsx";
import { Search } from "./parts/search.tsx";
import { parseRoute, routes, useHash } from "./routes.ts";

function Page({ hash }: { hash: string }) {
  const [error] = useErrorBoundary();
  if (error)
    return (
      <Notice tone="bad">
        This page cannot be shown: <Text>{messageOf(error)}</Text>
      </Notice>
    );
  const [page, subject = "", id = ""] = parseRoute(hash) ?? [];
  switch (page) {
    case "":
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
    case "dividend":
      return (
        <InTreasury fund={subject}>
          {(treasury) => <DividendPage treasury={treasury} id={id} />}
        </InTreasury>
      );
    case "ballot":
      return (
        <InTreasury fund={subject}>
          {(treasury) => <BallotPage treasury={treasury} id={id} />}
        </InTreasury>
      );
  }
  return (
    <Notice tone="bad">
      There is no such page. <a href={routes.overview}>See the chain</a>.
    </Notice>
  );
}

function Console() {
  const [hash, key] = [useHash(), useKey()];
  const health = useHealth();
  const { chain } = health;
  return (
    <>
      <header class="top">
        <a class="brand" href={routes.overview}>
          <img src="icon.svg" alt="" width="26" height="26" />
          Marrowgate
        </a>
        <Search />
        <a class="button" href={routes.key}>
          {key ? <span class="mono">{shorten(key.address)}</span> : "Your key"}
        </a>
      </header>
      <main>
        <Banner {...health} />
        {chain && (
          <ChainContext.Provider value={chain}>
            <Fragment key={hash}>
              <Page hash={hash} />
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
        <a href="openapi.json">API</a>
        <a href="metrics">Metrics</a>
      </footer>
    </>
  );
}

render(<Console />, document.body);
