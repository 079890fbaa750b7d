// What a proposal would do to the chain as it is now, which its own words do not say.

import type { Proposal } from "../../client/board.ts";
import { type Board, costOf, memberAddress } from "../../client/index.ts";
import { count, period } from "../format.ts";
import { confirmed, SETTLED, useLoad } from "../node.ts";
import { Coins, Fact, Loaded } from "../parts/basics.tsx";

async function effectOf(board: Board, proposal: Proposal) {
  const total = (amount: bigint | string) => (
    <Fact name="In all">
      <Coins amount={amount} />
    </Fact>
  );
  const { part, action } = proposal;
  if (part === "fund" && action.order.kind === "Grant") {
    const record = await board.recordDate(proposal);
    return record && total(costOf(action.order, record.members));
  }
  if (part === "register" && ("Import" in action || "Batch" in action || "Amend" in action)) {
    const [review, now] = await Promise.all([
      board.review(action),
      board.treasury.summary("confirmed"),
    ]);
    let [members, shares] = [Number(now.members), BigInt(now.total_shares)];
    for (const { before, after } of review?.rows ?? []) {
      members += Number(!!after) - Number(!!before);
      shares += BigInt(after?.shares ?? 0) - BigInt(before?.shares ?? 0);
    }
    return (
      review && (
        <Fact name="The register then">
          has {count(members)} members with {count(shares)} shares
        </Fact>
      )
    );
  }
  if (part !== "accounts") return null;
  const { guardian, order } = action;
  if (order.type === "empty_sponsor")
    return total((await confirmed.account(memberAddress(guardian, 0))).balance);
  if (order.type === "replace_keys") {
    const { keys, delay_ms } = await confirmed.accountKeys(memberAddress(guardian, order.member));
    return (
      <Fact name="Takes effect">
        {keys.length
          ? `${period(delay_ms)} after the last approval`
          : "at once, since the account has no key"}
      </Fact>
    );
  }
  if (order.type !== "take_back") return null;
  let sum = 0n;
  for (const number of new Set(order.members)) {
    const account = memberAddress(guardian, number);
    const [{ keys }, { balance }] = await Promise.all([
      confirmed.accountKeys(account),
      confirmed.account(account),
    ]);
    if (keys.length === 0) sum += BigInt(balance);
  }
  return total(sum);
}

export function Effects({ board, proposal }: { board: Board; proposal: Proposal }) {
  // It can take thousands of requests, so it is read once.
  const effect = useLoad(() => effectOf(board, proposal), [proposal.id], SETTLED);
  return <Loaded from={effect}>{(fact) => fact}</Loaded>;
}
