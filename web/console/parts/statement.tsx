// A member's part of a dividend, with its arithmetic worked again in this browser.

import type { StatementLine } from "../../client/index.ts";
import { count } from "../format.ts";
import { Badge, Coins } from "./basics.tsx";

export function Arithmetic({ dividend, row, is_unknown }: StatementLine) {
  if (is_unknown) {
    return (
      <p class="soft">
        It is unknown whether they had a part in this dividend, because 0.1.0 recorded too little.
        If they had another id or address then, the treasurer can link it to them.
      </p>
    );
  }
  if (!row) return <p class="soft">Not a member when this dividend began.</p>;
  const part =
    (BigInt(dividend.order.amount) * BigInt(row.member.shares)) / BigInt(dividend.total_shares);
  return (
    <div class="sum">
      <div>
        <span />
        <Coins amount={dividend.order.amount} bare />
        <span>coins in the dividend</span>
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
        <Coins amount={row.amount} bare />
        <span>
          coins, rounded down{" "}
          {part === BigInt(row.amount) ? (
            <Badge tone="good">adds up</Badge>
          ) : (
            <Badge tone="bad">
              should be <Coins amount={part} />
            </Badge>
          )}
        </span>
      </div>
    </div>
  );
}
