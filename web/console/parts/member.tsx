// Looking a member up, and what to say when nobody matches.

import type { Member, StatementLine, Treasury, Who } from "../../client/index.ts";
import { count } from "../format.ts";
import { useActor } from "../member/membership.ts";
import { type Loading, SLOW, useLoad } from "../node.ts";
import { useWatched, Watched } from "../storage.ts";
import { AccountLink, Notice, Text } from "./basics.tsx";

const ADDRESS_LENGTH = 61;

/** It outlives the page, so that it goes along to the member's dividends. */
const lookedUp = new Watched<{ fund: string; who: Who } | null>(null);

/** The member who was last looked up in this treasury, or else the owner of the key. */
export function useMember({ address: fund }: Treasury): [Who | null, (who: Who) => void] {
  const [key, last] = [useActor(), useWatched(lookedUp)];
  const choose = (who: Who) => {
    lookedUp.value = { fund, who };
  };
  return [last?.fund === fund ? last.who : key && { Address: key.address }, choose];
}

export interface Statement {
  /** Null if they have left. */
  member: Member | null;
  lines: StatementLine[];
}

/** Null if neither the register nor any dividend knows `who`. */
export function useStatement(treasury: Treasury, who: Who): Loading<Statement | null> {
  const load = async () => {
    const [member, lines] = await Promise.all([treasury.member(who), treasury.statement(who)]);
    return member || lines.some((line) => line.row || line.is_unknown) ? { member, lines } : null;
  };
  return useLoad(load, [JSON.stringify(who)], SLOW);
}

function IdHint({ treasury, id }: { treasury: Treasury; id: string }) {
  const similar = useLoad(
    async () => {
      const spellings = [id.toUpperCase(), id.toLowerCase(), id.replace(/^0+(?=.)/, "")];
      const others = [...new Set(spellings)].filter((spelling) => spelling !== id);
      return (await Promise.all(others.map((Id) => treasury.member({ Id })))).find(Boolean) ?? null;
    },
    [id],
    SLOW,
  ).value;
  if (similar) {
    return (
      <>
        Did you mean{" "}
        <strong>
          <Text>{similar.id}</Text>
        </strong>
        ?
      </>
    );
  }
  return /^mg1/i.test(id)
    ? `If it is an address, it has ${count(id.length)} of its ${ADDRESS_LENGTH} characters.`
    : "An id must be typed exactly, with its capitals and leading zeros.";
}

export function NoMatch({ treasury, who }: { treasury: Treasury; who: Who }) {
  return (
    <Notice tone="warn">
      {"Id" in who ? (
        <>
          No match for “<Text>{who.Id}</Text>”. <IdHint treasury={treasury} id={who.Id} />
        </>
      ) : (
        <>
          No match for the address <AccountLink address={who.Address} />. Try the member's id.
        </>
      )}
    </Notice>
  );
}
