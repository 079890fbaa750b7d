// Every producer's health as this node sees it, and how many more may fail.

import type { ProducerInfo, Producers } from "../../client/index.ts";
import { count, duration } from "../format.ts";
import { LIVE, node, useChain, useLoad } from "../node.ts";
import { Badge, Card, Figure, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { ProposedChanges } from "../parts/changes.tsx";
import { type Column, Table } from "../parts/table.tsx";

const UNKNOWN = "unknown";

function figure(
  name: string,
  read: (producer: ProducerInfo) => number | null,
  show: (value: number) => string,
  kind: Column<ProducerInfo>["kind"] = "number extra",
): Column<ProducerInfo> {
  const cell = (producer: ProducerInfo) => {
    const value = read(producer);
    return value === null ? "–" : show(value);
  };
  return { name, kind, cell };
}

const COLUMNS: Column<ProducerInfo>[] = [
  { name: "Producer", cell: ({ name }) => <Text>{name}</Text> },
  {
    name: "State",
    cell: ({ healthy, condition, strain }) => (
      <>
        <Badge tone={healthy ? "good" : condition === UNKNOWN ? "plain" : "bad"}>{condition}</Badge>{" "}
        {strain && <Badge tone="warn">its {strain} cannot keep up</Badge>}
      </>
    ),
  },
  figure("Block", (it) => it.height, count, "number"),
  figure("Missed turns", (it) => it.missed_turns, count),
  figure("Vote delay", (it) => it.vote_delay_ms, duration),
  figure("Disk sync", (it) => it.sync_ms, duration),
  figure(
    "Core wait",
    (it) => it.processor_wait_ms,
    (ms) => `${Math.floor(ms / 10)}%`,
  ),
  figure("Link delay", (it) => it.link_delay_ms, duration),
  figure(
    "Backlog",
    (it) => it.backlog_bytes,
    (bytes) => `${count(Math.floor(bytes / 1000))} kB`,
  ),
];

function Margin({ margin, before }: { margin: number | null; before: string }) {
  const note = margin !== null && margin < 0 ? "too few are healthy" : "more producers may fail";
  return (
    <Figure label={`Margin for ${before}`} note={margin === null ? UNKNOWN : note}>
      {margin === null ? "–" : count(margin)}
    </Figure>
  );
}

function Report({ isOld, ...report }: Producers & { isOld: boolean }) {
  const { stale, seen_by, margin, block_margin, producers } = report;
  // A follower judges by the blocks, so without new ones it knows nothing.
  const { moving } = useChain();
  const blind =
    isOld || (seen_by === null && (!moving || producers.some((it) => it.condition === UNKNOWN)));
  const shown = producers.map((it) => (blind ? { ...it, healthy: false, condition: UNKNOWN } : it));
  return (
    <>
      {stale && (
        <Notice tone="warn">
          This node is not current, so the fault may be its own. Ask another too.
        </Notice>
      )}
      {seen_by === null && (
        <Notice tone="plain">
          This is a follower, which sees only missed turns. A producer knows more.
        </Notice>
      )}
      <div class="figures">
        <Margin margin={blind ? null : margin} before="finality" />
        <Margin margin={blind ? null : block_margin} before="blocks" />
      </div>
      <Card
        title="Health"
        aside={!blind && "A restart is safe while the margin for finality is above 0"}
      >
        <Table items={shown} columns={COLUMNS} />
      </Card>
    </>
  );
}

export function ProducersPage() {
  const seen = useLoad(() => node.producers(), [], LIVE);
  return (
    <>
      <Heading title="Producers" />
      <ProposedChanges />
      <Loaded from={seen}>{(producers) => <Report {...producers} isOld={!!seen.old} />}</Loaded>
    </>
  );
}
