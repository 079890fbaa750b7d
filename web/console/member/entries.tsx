// What came into a member's account and went out, in coins or in a token.

import { useState } from "preact/hooks";
import type { AccountEntry, Address } from "../../client/index.ts";
import { COOPERATIVE, day, shorten } from "../format.ts";
import { node, SLOW, useLoad, useOnChange } from "../node.ts";
import { Coins, Loaded, Text } from "../parts/basics.tsx";
import { routes } from "../routes.ts";
import type { Membership } from "./passkey.ts";

const PAGE_TRANSACTIONS = 20;

function what({ reason, amount, counterparty }: AccountEntry, treasury: string): string {
  if (reason === "fee") return "Fee";
  if (reason === "taken_back") return "Taken back by the cooperative";
  const other = counterparty === treasury ? "the cooperative" : shorten(counterparty ?? "");
  return counterparty ? `${amount.startsWith("-") ? "To" : "From"} ${other}` : "Other";
}

/** A gateway shows a transaction only to its sender. */
function receiptOf({ transaction, reason, amount }: AccountEntry): string | undefined {
  const isOwn = amount.startsWith("-") && reason !== "taken_back";
  return isOwn || !COOPERATIVE ? routes.transaction(transaction ?? "") : undefined;
}

export function Entries({ member, token }: { member: Membership; token?: Address }) {
  const [pages, setPages] = useState(1);
  // Each page hangs from the one before, so a new entry moves them all.
  const load = async () => {
    const entries: AccountEntry[] = [];
    let earlier: string | undefined = "now";
    for (let page = 0; page < pages && earlier; page++) {
      const found = await node.history(member.account, {
        before: earlier,
        limit: PAGE_TRANSACTIONS,
        token,
      });
      entries.unshift(...found.entries);
      earlier = found.earlier;
    }
    return { entries, earlier };
  };
  const { reload, ...list } = useLoad(load, [member.account, token], SLOW);
  useOnChange(pages, reload);
  return (
    <Loaded from={list}>
      {({ entries, earlier }) => (
        <>
          {entries.length === 0 && !earlier && <p class="empty">Nothing yet.</p>}
          {entries.toReversed().map((entry, index) => (
            <a key={index} class="entry" href={receiptOf(entry)}>
              <span>
                {what(entry, member.treasury)}
                <small class="soft">
                  {day(entry.time)}
                  {entry.memo && " · "}
                  <Text>{entry.memo ?? ""}</Text>
                </small>
              </span>
              <strong class={entry.amount.startsWith("-") ? undefined : "income"}>
                {entry.amount.startsWith("-") ? "−" : "+"}
                <Coins bare amount={entry.amount.replace("-", "")} />
              </strong>
            </a>
          ))}

          {earlier && (
            <button type="button" onClick={() => setPages(pages + 1)}>
              Show earlier
            </button>
          )}
        </>
      )}
    </Loaded>
  );
}
