// An account's calls that wait or run, and the money that they have reserved.

import type { Address, Hex } from "../../client/index.ts";
import { confirmed, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Text, TransactionLink } from "./basics.tsx";
import { Table } from "./table.tsx";

/** Each takes two more requests. */
const MAX_SHOWN = 10;

async function reserve(id: Hex, unitPrice: string): Promise<bigint> {
  const [info, { transaction }] = await Promise.all([
    confirmed.transaction(id),
    confirmed.signedTransaction(id),
  ]);
  const [prepaid, { action }] = [info?.waiting ?? info?.progress, transaction];
  if (!prepaid) return 0n;
  const value = BigInt(action.type === "call" ? action.value : 0);
  return value + BigInt(prepaid.max_units) * (BigInt(unitPrice) + BigInt(prepaid.tip));
}

export function OpenCalls({ address }: { address: Address }) {
  const { unit_price } = useChain().genesis.params;
  const load = async () => {
    const { calls } = await confirmed.openCalls(address);
    // A node may have deleted the block that holds a call, which still waits.
    const priced = calls.slice(0, MAX_SHOWN).map(async (call) => ({
      ...call,
      reserved: await reserve(call.id, unit_price).catch(() => null),
    }));
    return { items: await Promise.all(priced), hasMore: calls.length > MAX_SHOWN };
  };
  const { value } = useLoad(load, [address], SLOW);
  if (!value?.items.length) return null;
  return (
    <Card title="Calls that have not ended" aside={value.hasMore && `the first ${MAX_SHOWN}`}>
      <Table
        items={value.items}
        columns={[
          { name: "Call", cell: ({ id }) => <TransactionLink id={id} /> },
          { name: "Method", kind: "extra", cell: ({ method }) => <Text>{method}</Text> },
          { name: "Status", cell: ({ status }) => status },
          {
            name: "Reserved",
            kind: "number",
            cell: ({ reserved }) =>
              reserved === null ? "unknown" : <Coins amount={reserved} bare />,
          },
        ]}
      />
      <p class="soft">Reserved money is not in the balance. What a call does not use comes back.</p>
    </Card>
  );
}
