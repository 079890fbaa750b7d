// A member's part of a dividend, with its arithmetic worked again in this browser.

import {
  isByBank,
  isReturn,
  listOf,
  type PaymentOrder,
  portion,
  type Row,
  type StatementLine,
  termsOf,
} from "../../client/index.ts";
import { CURRENCY, count } from "../format.ts";
import { Badge, Coins, Text } from "./basics.tsx";
import type { Column } from "./table.tsx";

const grossOf = (row: Row) => BigInt(row.amount) + BigInt(row.withheld) + BigInt(row.retained);

/** A payment's columns of money, as `treasury export` has them. */
export function moneyColumns(order: PaymentOrder): Column<Row>[] {
  const column = (name: string, of: (row: Row) => string | bigint): Column<Row> => ({
    name,
    kind: "number",
    cell: (row) => <Coins amount={of(row)} bare />,
  });
  const [amount, list] = [column("Amount", grossOf), listOf(order)];
  if (!list && !termsOf(order)?.withheld_ppm) return [amount];
  return [
    amount,
    column("Withheld", (row) => row.withheld),
    ...(list ? [column("Retained", (row) => row.retained)] : []),
    column("Paid", (row) => row.amount),
  ];
}

/** What is held back of a row, and what that leaves. */
function Deductions({ row }: { row: Row }) {
  const parts = (["withheld", "retained"] as const).filter((part) => BigInt(row[part]) > 0n);
  if (parts.length === 0) return null;
  return (
    <>
      {parts.map((part) => (
        <div key={part}>
          <span>−</span>
          <Coins amount={row[part]} bare />
          <span>{part}</span>
        </div>
      ))}
      <div>
        <span>=</span>
        <Coins amount={row.amount} bare />
        <span>{isByBank(row) ? "paid" : `${CURRENCY} paid`}</span>
      </div>
    </>
  );
}

function ByBank({ row }: { row: Row }) {
  return isByBank(row) ? (
    <div>
      <span />
      <span />
      <span>to the bank account, and not in coins</span>
    </div>
  ) : null;
}

export function Arithmetic({ dividend, row, is_unknown }: StatementLine) {
  if (is_unknown) {
    return (
      <p class="soft">
        It is unknown whether they had a part in this dividend, because 0.1.0 recorded too little.
        If they had another id or address then, the treasurer can link it to them.
      </p>
    );
  }
  const terms = termsOf(dividend.order);
  if (!row) {
    return (
      <p class="soft">
        {terms ? "Not a member on this dividend's record date." : "Not in this list."}
      </p>
    );
  }
  const gross = grossOf(row);
  if (!terms) {
    return (
      <div class="sum">
        <div>
          <span />
          <Coins amount={gross} bare />
          <span>
            {isReturn(dividend.order) && "paid again, since the bank returned "}
            {row.note ? <Text>{row.note}</Text> : `${CURRENCY} in the list`}
          </span>
        </div>
        <Deductions row={row} />
        <ByBank row={row} />
      </div>
    );
  }
  const share =
    (BigInt(dividend.order.amount) * BigInt(row.member.shares)) / BigInt(dividend.total_shares);
  const { paid, withheld } = portion(terms, share);
  const isRight = paid === BigInt(row.amount) && withheld === BigInt(row.withheld);
  return (
    <div class="sum">
      <div>
        <span />
        <Coins amount={dividend.order.amount} bare />
        <span>{CURRENCY} in the dividend</span>
      </div>
      <div>
        <span>×</span>
        <span class="number">{count(row.member.shares)}</span>
        <span>member's shares</span>
      </div>
      <div>
        <span>÷</span>
        <span class="number">{count(dividend.total_shares)}</span>
        <span>all shares</span>
      </div>
      <div>
        <span>=</span>
        <Coins amount={gross} bare />
        <span>
          {gross === 0n && BigInt(terms.minimum) > 0n
            ? `${CURRENCY}: under the minimum`
            : `${CURRENCY}, rounded down`}{" "}
          {isRight ? (
            <Badge tone="good">adds up</Badge>
          ) : (
            <Badge tone="bad">
              should be <Coins amount={paid + withheld} />
            </Badge>
          )}
        </span>
      </div>
      <Deductions row={row} />
      <ByBank row={row} />
    </div>
  );
}
