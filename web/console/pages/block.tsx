// One block.

import type { BlockInfo, Hex } from "../../client/index.ts";
import { count, moment } from "../format.ts";
import { confirmed, SLOW, useChain, useLoad } from "../node.ts";
import {
  Card,
  Fact,
  Finality,
  Heading,
  Loaded,
  Notice,
  ProducerName,
  TransactionLink,
} from "../parts/basics.tsx";
import { Paged, PagedTable } from "../parts/table.tsx";
import { routes } from "../routes.ts";

function Ids({ title, ids }: { title: string; ids: Hex[] }) {
  return (
    <Card title={title} aside={count(ids.length)}>
      <Paged items={ids} size={60} empty="None.">
        {(page) => (
          <ul class="ids">
            {page.map((id) => (
              <li key={id}>
                <TransactionLink id={id} />
              </li>
            ))}
          </ul>
        )}
      </Paged>
    </Card>
  );
}

function Contents({ block }: { block: BlockInfo }) {
  return (
    <>
      <Card title="Details">
        <dl>
          <Fact name="Time">{moment(block.time)}</Fact>
          <Fact name="Producer">
            {block.height === 0 ? (
              "None: this is the genesis"
            ) : (
              <>
                <ProducerName id={block.producer} />, in round {count(block.round)}
              </>
            )}
          </Fact>
          <Fact name="Hash">
            <span class="mono">{block.hash}</span>
          </Fact>
          <Fact name="Parent">
            <span class="mono">{block.parent}</span>
          </Fact>
          <Fact name="State root">
            <span class="mono">{block.state_root}</span>
          </Fact>
        </dl>
      </Card>
      <Card title="Steps of computations" aside={count(block.continuations.length)}>
        <PagedTable
          items={block.continuations}
          empty="None."
          columns={[
            { name: "Computation", cell: (step) => <TransactionLink id={step.computation} /> },
            {
              name: "Step",
              kind: "number",
              cell: ({ step, after }) => `${count(step)}${after ? "" : " (last)"}`,
            },
            { name: "Units offered", kind: "number", cell: (step) => count(step.units) },
          ]}
        />
      </Card>
      <Ids title="Transactions" ids={block.transactions} />
      {block.parked.length > 0 && <Ids title="Calls put in line" ids={block.parked} />}
    </>
  );
}

export function BlockPage({ height }: { height: number }) {
  const { confirmed_height, final_height } = useChain().status;
  // A block can be megabytes, so it is read again only when it reaches a new level.
  const level = Number(height <= confirmed_height) + Number(height <= final_height);
  const load = async () => {
    // The link may have come from a later status than the one that the page has.
    const exists = level > 0 || height <= (await confirmed.status()).confirmed_height;
    return exists ? confirmed.block(height) : null;
  };
  const block = useLoad(load, [height, level], (found) => (found?.final ? null : SLOW()));
  const future = (
    <Notice tone="plain">The chain has only reached block {count(confirmed_height)}.</Notice>
  );
  return (
    <>
      <Heading title={`Block ${count(height)}`}>
        {block.value && <Finality final={block.value.final} />}
        <nav class="actions end" aria-label="Blocks">
          {height > 0 && (
            <a class="button" href={routes.block(height - 1)}>
              Earlier
            </a>
          )}
          {height < confirmed_height && (
            <a class="button" href={routes.block(height + 1)}>
              Later
            </a>
          )}
        </nav>
      </Heading>
      <Loaded from={block}>{(block) => (block ? <Contents block={block} /> : future)}</Loaded>
    </>
  );
}
