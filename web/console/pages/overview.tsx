// The chain, live.

import type { BlockActivity } from "../../client/index.ts";
import { visitedTreasuries } from "../device.ts";
import { count, counted, duration, rate, shorten } from "../format.ts";
import {
  ChainContext,
  confirmed,
  LIVE,
  node,
  useChain,
  useComputations,
  useLoad,
} from "../node.ts";
import {
  AccountLink,
  Badge,
  BlockLink,
  Card,
  Figure,
  Finality,
  Heading,
  Loaded,
  ProducerName,
  Text,
  TransactionLink,
} from "../parts/basics.tsx";
import { Plot } from "../parts/plot.tsx";
import { Progress } from "../parts/progress.tsx";
import { Paged, PagedTable, Table } from "../parts/table.tsx";
import { routes } from "../routes.ts";

const PLOT_SLOTS = 60;
/** The figures at the top describe this many blocks, or more where those take under `RECENT_MS`. */
const RECENT_BLOCKS = 10;
const RECENT_MS = 10_000;
const LISTED_BLOCKS = 6;

function Figures({ blocks }: { blocks: BlockActivity[] }) {
  const { status, moving } = useChain();
  const since = (blocks.at(-1)?.time ?? 0) - RECENT_MS;
  const spanned = Math.max(RECENT_BLOCKS, blocks.filter(({ time }) => time > since).length);
  const [before, ...recent] = moving ? blocks.slice(-spanned - 1) : [];
  const spanMs = (recent.at(-1)?.time ?? 0) - (before?.time ?? 0);
  const included = recent.reduce((sum, block) => sum + block.transactions, 0);
  const waits = recent.flatMap((block) => block.final_after_ms ?? []).sort((a, b) => a - b);
  const median = waits[Math.floor(waits.length / 2)];
  const lag = status.confirmed_height - status.final_height;
  return (
    <div class="figures">
      <Figure label="Final height" note="saved for good">
        <BlockLink height={status.final_height} />
      </Figure>
      <Figure
        label="Confirmed height"
        note={lag ? `${counted(lag, "block")} not final yet` : "all of it is final"}
      >
        <BlockLink height={status.confirmed_height} />
      </Figure>
      <Figure label="Rate" note="transactions a second">
        {spanMs > 0 ? rate((included * 1000) / spanMs) : "–"}
      </Figure>
      <Figure
        label="Block to final"
        note={
          waits.length
            ? `median of ${counted(waits.length, "block")}`
            : moving && "no recent block is final"
        }
      >
        {median === undefined ? "–" : duration(median)}
      </Figure>
    </div>
  );
}

function Plots({ blocks }: { blocks: BlockActivity[] }) {
  const { terms, status } = useChain();
  const scale = { slotMs: terms.params.block_time_ms, slots: PLOT_SLOTS };
  const latest = blocks.at(-1)?.time ?? 0;
  // A block that ends a halt holds what was sent in all of it. What came before the first is unknown.
  const rates = blocks.slice(1).map(({ height, time, transactions }, before) => {
    const slots = Math.max(1, Math.round((time - (blocks[before]?.time ?? 0)) / scale.slotMs));
    return { height, time, value: (transactions * 1000) / (slots * scale.slotMs) };
  });
  const waits = blocks.flatMap(({ height, time, final_after_ms }) => {
    if (final_after_ms !== null) return { height, time, value: final_after_ms };
    return height > status.final_height ? { height, time, value: latest - time, open: true } : [];
  });
  return (
    <div class="pair">
      <Plot title="Transactions a second" points={rates} show={rate} {...scale} />
      <Plot title="Time from block to final" points={waits} show={duration} {...scale} />
    </div>
  );
}

function Computations() {
  const { max_live } = useChain().terms.params;
  const live = useComputations();
  return (
    <Card
      title="Computations"
      aside={
        live.value && `${count(live.value.computations.length)} live, of at most ${count(max_live)}`
      }
    >
      <Loaded from={live}>
        {({ computations }) => (
          <Paged
            items={computations}
            size={4}
            empty="None is live. A call that outlasts its block shows up here."
          >
            {(page) => page.map((live) => <Progress key={live.id} live={live} />)}
          </Paged>
        )}
      </Loaded>
    </Card>
  );
}

function Lines() {
  const { value, error } = useLoad(() => confirmed.lines(), [], LIVE);
  const lines = value && [...value.lines].sort((a, b) => b.length - a.length);
  const calls = lines?.reduce((sum, line) => sum + line.length, 0) ?? 0;
  return (
    <Card
      title="Waiting lines"
      aside={value && `${value.next ? "at least " : ""}${counted(calls, "call")}`}
    >
      <Loaded from={{ value: lines, error }}>
        {(lines) => (
          <PagedTable
            items={lines}
            size={3}
            empty="No call is waiting for a locked contract."
            columns={[
              { name: "Contract", cell: (line) => <AccountLink address={line.contract} /> },
              {
                name: "Behind",
                cell: (line) => (line.behind ? <TransactionLink id={line.behind} /> : "no lock"),
              },
              { name: "Calls", kind: "number", cell: (line) => count(line.length) },
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Producers({ blocks }: { blocks: BlockActivity[] }) {
  const { terms, status, moving } = useChain();
  const { length } = terms.producers;
  // Leaders take turns, so in two full turns everyone who is up makes a block.
  const turns = moving ? blocks.slice(-2 * length) : [];
  // Those turns must all have been taken by today's producers.
  const since = Math.max(
    ...terms.changes.map((it) => ("add_producer" in it.change && it.first_height) || 0),
  );
  const judged = turns.length === 2 * length && (turns[0]?.height ?? 0) >= since;
  return (
    <Card title="Producers" aside={`${terms.final_quorum} of ${length} make a block final`}>
      <ul class="producers">
        {terms.producers.map(({ id, name, key }) => {
          const last = turns.findLast((block) => block.producer === id);
          const state = last
            ? last === turns.at(-1)
              ? "latest"
              : "active"
            : judged
              ? "silent"
              : "";
          const title = last ? `Made block ${count(last.height)}` : "Has made no recent block";
          return (
            <li key={key}>
              <a class={state} href={routes.account(key)} title={moving ? title : undefined}>
                <Text>{name}</Text>
                {state === "silent" && <small>silent</small>}
                {id === status.producer && <small>this node</small>}
              </a>
            </li>
          );
        })}
      </ul>
      <p>
        <a href={routes.producers}>Their health, and how many more may fail</a>
      </p>
    </Card>
  );
}

function LatestBlocks({ blocks }: { blocks: BlockActivity[] }) {
  const { final_height } = useChain().status;
  return (
    <Card title="Latest blocks">
      <Table
        items={blocks.slice(-LISTED_BLOCKS).reverse()}
        columns={[
          { name: "Height", cell: (block) => <BlockLink height={block.height} /> },
          {
            name: "Producer",
            kind: "extra",
            cell: (block) => <ProducerName id={block.producer} />,
          },
          { name: "Transactions", kind: "number", cell: (block) => count(block.transactions) },
          { name: "Parked", kind: "number extra", cell: (block) => count(block.parked) },
          { name: "Steps", kind: "number", cell: (block) => count(block.steps) },
          {
            name: "Status",
            kind: "number",
            cell: (block) => <Finality final={block.height <= final_height} />,
          },
        ]}
      />
    </Card>
  );
}

/** The heights and the blocks of one moment, so that no two panels disagree. */
async function loadMoment() {
  const status = await node.status();
  const { blocks } = await node.activity();
  return { status, blocks: blocks.filter(({ height }) => height <= status.confirmed_height) };
}

export function OverviewPage() {
  const { genesis, terms, status: first, moving } = useChain();
  const { value, old } = useLoad(loadMoment, [], LIVE);
  const { status, blocks } = value ?? { status: first, blocks: [] };
  const treasuries = visitedTreasuries(status.chain);
  return (
    <ChainContext.Provider value={{ genesis, terms, status, moving: moving && !old }}>
      <Heading title={genesis.name}>
        <Badge tone="plain">a block every {duration(terms.params.block_time_ms)}</Badge>
        <Badge tone="plain">{counted(status.peers, "peer")}</Badge>
        <Badge tone="plain">{count(status.pending)} pending here</Badge>
      </Heading>
      {treasuries.length > 0 && (
        <nav class="actions" aria-label="Treasuries that you have opened">
          {treasuries.map((fund) => (
            <a key={fund} class="button" href={routes.treasury(fund)}>
              Treasury <span class="mono">{shorten(fund)}</span>
            </a>
          ))}
        </nav>
      )}
      <Figures blocks={blocks} />
      <Plots blocks={blocks} />
      <div class="pair">
        <div class="stack">
          <Computations />
          <Lines />
        </div>
        <div class="stack">
          <Producers blocks={blocks} />
          <LatestBlocks blocks={blocks} />
        </div>
      </div>
    </ChainContext.Provider>
  );
}
