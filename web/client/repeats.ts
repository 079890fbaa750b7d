// Payments that the fund allows, and that may repeat another under a new id.

import { isReturn, listOf, type PaymentOrder } from "./treasury.ts";

/** What a new payment's id is made of. Earlier releases took any text. */
const PLAIN_ID = /^[\w.-]+$/;

/** Whether the fund takes these for one id, and so pays only the first. */
export const isSameId = (one: string, other: string) => one.toLowerCase() === other.toLowerCase();

/** The last of `others` that is a list with the count and totals of `order`. The hash would miss the same file once a member has moved. */
export function likeList(order: PaymentOrder, others: PaymentOrder[]): PaymentOrder | undefined {
  const figures = (it: PaymentOrder) => {
    const list = isReturn(it) ? null : listOf(it);
    return list && [list.rows, it.amount, list.withheld, list.retained].join();
  };
  const own = figures(order);
  return own ? others.findLast((it) => it.id !== order.id && figures(it) === own) : undefined;
}

/**
 * One of `others` whose id, from an earlier release, `order` may spell anew. Only the commands have the
 * Unicode tables that decide it. This rules out an id that lacks one of the old one's digits or plain
 * letters, which every spelling keeps, but for the `e` of an umlaut.
 */
export function mayBeRespelt(
  order: PaymentOrder,
  others: PaymentOrder[],
): PaymentOrder | undefined {
  const terms = ({ kind, amount }: PaymentOrder) => JSON.stringify([kind, amount]);
  const keepsLettersOf = (old: string) => {
    const letters = old.match(/[\da-df-z]/gi) ?? [];
    let kept = 0;
    for (const letter of order.id) if (isSameId(letter, letters[kept] ?? "")) kept++;
    return kept === letters.length;
  };
  return others.find(
    (it) =>
      it.id !== order.id &&
      !PLAIN_ID.test(it.id) &&
      terms(it) === terms(order) &&
      keepsLettersOf(it.id),
  );
}
