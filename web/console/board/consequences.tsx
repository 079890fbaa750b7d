// What a change of an address does beside that: the cash-outs that follow, and a key that comes back.

import type { Change } from "../../client/board.ts";
import type { Board, CashOut } from "../../client/index.ts";
import { SETTLED, useLoad } from "../node.ts";
import { Loaded, Notice, Text } from "../parts/basics.tsx";

async function sentences({ treasury }: Board, change: Change): Promise<string[]> {
  const follows = (id: string, all: CashOut[]) =>
    all
      .filter(({ stage }) => stage === "Asked" || stage === "Exported")
      .map(
        ({ number, address }) =>
          `Cash-out ${number} from ${address}, if it is refunded, goes to member ${id}.`,
      );
  if ("Move" in change)
    return follows(change.Move.id, await treasury.cashOutsOf({ Id: change.Move.id }, "confirmed"));
  if ("Lose" in change)
    return [
      `Each open cash-out from ${change.Lose.address}, if it is refunded, goes to member ${change.Lose.id}.`,
    ];
  if (!("Correct" in change)) return [];
  const { address } = change.Correct;
  type Last = { id: string; left: string | null } | null;
  const last = await treasury.register.view<Last>(
    "identity",
    { who: { Address: address } },
    "confirmed",
  );
  if (last?.left === "Left")
    return [`${address} is the address with which member ${last.id} left.`];
  const isRetired = last?.left === "Moved" || last?.left === "Replaced";
  return isRetired
    ? [
        `It brings BACK ${address}, which was retired when member ${last.id} gave it up, and may be stolen.`,
      ]
    : [];
}

export function Consequences({ board, changes }: { board: Board; changes: Change[] }) {
  const load = async () => {
    const all: string[] = [];
    for (const change of changes) all.push(...(await sentences(board, change)));
    return all;
  };
  return (
    <Loaded from={useLoad(load, [], SETTLED)}>
      {(all) =>
        all.length > 0 ? (
          <Notice tone="warn">
            <Text>{all.join(" ")}</Text>
          </Notice>
        ) : null
      }
    </Loaded>
  );
}
