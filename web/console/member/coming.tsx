// Payments and cash-outs that a member has sent, and that the final record lacks.
//
// One that waits behind a payout has already left the balance. A member who saw it nowhere would ask again.
// One that is then refused leaves no record there, and the member would go on waiting for the bank.

import type { Address, Amount, Treasury } from "../../client/index.ts";
import { day } from "../format.ts";
import { useChain } from "../node.ts";
import { Coins, Reason } from "../parts/basics.tsx";
import { type Attempt, isInDoubt, isOver, useAttempts } from "../sent.ts";

/** What this browser notes a member's cash-outs under. */
export const cashOutSubject = (chain: string, account: Address) => `${chain} cash-out ${account}`;

/** How the notes of a member's payments begin. */
export const paymentSubject = (chain: string, account: Address, token?: Address) =>
  `${chain} ${token ?? "pay"} ${account} `;

/** Those asked for in this browser within `withinMs` that a block has refused, or that may be lost. */
export function StrayCashOuts(props: { account: Address; withinMs?: number }) {
  const [{ status }, { account, withinMs = Number.POSITIVE_INFINITY }] = [useChain(), props];
  const attempts = useAttempts(cashOutSubject(status.chain, account));
  const isStray = (it: Attempt) =>
    it === attempts.findLast(({ link, refusal }) => link === it.link && !refusal) &&
    it.link !== location.hash &&
    (status.confirmed?.time ?? 0) - (it.time ?? 0) < withinMs &&
    // One with a winner has lost to another copy, or to the member's own cancel.
    (isInDoubt(it) || (it.info?.final && it.info.failure?.winner === null));
  return (
    <>
      {attempts
        .filter(isStray)
        .toReversed()
        .map(({ id, info, link, time, amount }) => (
          <a key={id} class="entry" href={link}>
            <span>
              {info
                ? `Cash-out ${info.failure?.code === "cancelled" ? "cancelled" : "refused"}, and back in your balance`
                : "Cash-out that may have been sent"}
              <small class="soft">
                {day(time ?? 0)} ·{" "}
                <Reason>{info?.failure?.message ?? "open it before you ask again"}</Reason>
              </small>
            </span>
            <strong>
              <Coins bare amount={amount ?? "0"} />
            </strong>
          </a>
        ))}
    </>
  );
}

/** Each of a member's cash-outs, once. It waits, is then confirmed, and is then final. */
export async function cashOutsOf(treasury: Treasury, account: Address) {
  const who = { Address: account };
  for (;;) {
    const waiting = await treasury.waitingCashOuts(account);
    const [recorded, final] = await Promise.all([
      treasury.cashOutsOf(who, "confirmed"),
      treasury.cashOutsOf(who, "final"),
    ]);
    // One that stopped waiting between these reads could be counted twice.
    const still = waiting.length > 0 ? await treasury.waitingCashOuts(account) : [];
    if (still.length !== waiting.length) continue;
    const recent = recorded.filter((it) => !final.some(({ number }) => number === it.number));
    return { coming: [...waiting, ...recent.map(({ amount }) => amount)], final };
  }
}

export function ComingCashOuts({ amounts }: { amounts: (Amount | null)[] }) {
  return (
    <>
      {amounts.map((amount, index) => (
        <div key={index} class="entry">
          <span>
            Cash-out on its way
            <small class="soft">It may have to wait for a payout to end. Do not ask again.</small>
          </span>
          {amount !== null && (
            <strong>
              −<Coins bare amount={amount} />
            </strong>
          )}
        </div>
      ))}
    </>
  );
}

/** The payments from this browser that are not final, or may be lost. */
export function ComingPayments({ account, token }: { account: Address; token?: Address }) {
  const open = useAttempts(paymentSubject(useChain().status.chain, account, token), true).filter(
    (it) => !isOver(it),
  );
  return (
    <>
      {open
        .filter((it) => it === open.findLast(({ link }) => link === it.link))
        .map(({ id, link, info, amount }) => (
          <a key={id} class="entry" href={link}>
            <span>
              {info ? "Payment that is not final yet" : "Payment that may have been sent"}
              <small class="soft">Open it before you pay again.</small>
            </span>
            {amount && (
              <strong>
                −<Coins bare amount={amount} />
              </strong>
            )}
          </a>
        ))}
    </>
  );
}
