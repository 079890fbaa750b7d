// An account's calls that wait or run, and the money that they have reserved.

import type { Address, Hex, TransactionInfo } from "../../client/index.ts";
import { confirmed, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Text, TransactionLink } from "./basics.tsx";
import { Table } from "./table.tsx";

/** Each takes two more requests. */
const MAX_SHOWN = 10;

/** A call keeps the price of the block that first held it, which its fee so far gives away. */
function unitPriceOf({ fee, units, progress }: TransactionInfo): bigint {
  const tips = progress ? BigInt(progress.tip) * BigInt(progress.units) : 0n;
  return (BigInt(fee) - tips) / BigInt(units);
}

/** What has left the sender's own balance for a call, and the block by which it had. */
async function reserve(id: Hex): Promise<{ amount: bigint; height: number }> {
  const [info, { transaction }] = await Promise.all([
    confirmed.transaction(id),
    confirmed.signedTransaction(id),
  ]);
  const [prepaid, { action }] = [info?.waiting ?? info?.progress, transaction];
  if (!info || !prepaid) return { amount: 0n, height: 0 };
  const value = BigInt(action.type === "call" ? action.value : 0);
  const fee = BigInt(prepaid.max_units) * (unitPriceOf(info) + BigInt(prepaid.tip));
  const height = info.waiting?.held_height ?? info.started_height ?? 0;
  return { amount: info.payer ? value : value + fee, height };
}

export function OpenCalls({ address }: { address: Address }) {
  const { final_height } = useChain().status;
  const load = async () => {
    const { calls } = await confirmed.openCalls(address);
    // A node may have deleted the block that holds a call, which still waits.
    const priced = calls.slice(0, MAX_SHOWN).map(async (call) => ({
      ...call,
      reserved: await reserve(call.id).catch(() => null),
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
              reserved === null ? "unknown" : <Coins amount={reserved.amount} bare />,
          },
        ]}
      />
      <p class="soft">
        {value.items.some(({ reserved }) => reserved && reserved.height > final_height)
          ? "Not all of this is final, so the balance may still include some of it."
          : "Reserved money is not in the balance."}{" "}
        What a call does not use comes back.
      </p>
    </Card>
  );
}
