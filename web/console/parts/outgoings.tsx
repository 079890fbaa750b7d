// A treasury's withdrawals and grants.

import { type Payment, recipientOf, type Treasury } from "../../client/index.ts";
import { day } from "../format.ts";
import { SLOW, useLoad } from "../node.ts";
import { AccountLink, Card, Coins, Loaded, Text } from "./basics.tsx";
import { PagedTable } from "./table.tsx";

function Payee({ order }: Payment) {
  const to = recipientOf(order);
  return to ? <AccountLink address={to} /> : <>every member</>;
}

export function Outgoings({ treasury }: { treasury: Treasury }) {
  const load = async () => {
    const isShown = ({ order }: Payment) => order.kind === "Grant" || recipientOf(order) !== null;
    const all = (await treasury.payments()).filter(isShown);
    return all.sort((one, other) => Number(other.height) - Number(one.height));
  };
  return (
    <Card title="Withdrawals and grants">
      <Loaded from={useLoad(load, [treasury.address], SLOW)}>
        {(payments) => (
          <PagedTable
            items={payments}
            empty="There have been none."
            columns={[
              { name: "Name", cell: ({ order }) => <Text>{order.id}</Text> },
              { name: "Date", kind: "extra", cell: ({ time_ms }) => day(Number(time_ms)) },
              { name: "To", cell: (payment) => <Payee {...payment} /> },
              { name: "Paid", kind: "number", cell: ({ paid }) => <Coins amount={paid} bare /> },
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}
