// Looking a member up, and what to say when nobody matches.

import { useState } from "preact/hooks";
import type { Address, Key, Member, StatementLine, Treasury, Who } from "../../client/index.ts";
import { adopt, useActors } from "../actors.ts";
import { count } from "../format.ts";
import { type Loading, SLOW, useLoad } from "../node.ts";
import { useWatched, Watched } from "../storage.ts";
import { AccountLink, Loaded, Notice, Text } from "./basics.tsx";
import { MemberSearch } from "./search.tsx";

const ADDRESS_LENGTH = 61;

/** It outlives the page, so that it goes along to the member's dividends. */
const lookedUp = new Watched<{ fund: string; who: Who } | null>(null);

/** The first of this tab's actors for whom `find` finds something, or else the first of all. */
export function useActor(find: (who: Who) => Promise<unknown>): Loading<Address | null> {
  const actors = useActors();
  const load = async () => {
    if (actors.length < 2) return null;
    const found = await Promise.all(actors.map((Address) => find({ Address })));
    return actors[Math.max(0, found.findIndex(Boolean))] ?? null;
  };
  const chosen = useLoad(load, actors, SLOW);
  return actors.length < 2 ? { value: actors[0] ?? null } : chosen;
}

/** Asks whose account a key file opens. */
export function WhoseKey(props: { treasury: Treasury; ballot: string; held: Key }) {
  const { treasury, ballot, held } = props;
  const [who, choose] = useState<Who | null>(null);
  const check = async () => {
    if (!who) return null;
    if ("Address" in who) return adopt(held, who.Address);
    // A leaver has a row only in the ballot's roll.
    const member =
      (await treasury.identity(who))?.member ??
      (await treasury.standing(ballot, who, "confirmed"))?.member;
    return !!member && adopt(held, member.address);
  };
  const isOwn = useLoad(check, [JSON.stringify(who), held.address], SLOW);
  return (
    <>
      <p>
        If you claimed your account with the open key file, give your member id or your account's
        address.
      </p>
      <MemberSearch found={choose} />
      {who && (
        <Loaded from={isOwn}>
          {(it) => !it && <Notice tone="warn">This key opens no such account.</Notice>}
        </Loaded>
      )}
    </>
  );
}

/** The member who was last looked up in this treasury, or else whoever acts in this tab. */
export function useMember(treasury: Treasury): [Who | null, (who: Who) => void] {
  const [fund, last] = [treasury.address, useWatched(lookedUp)];
  const own = useActor((who) => treasury.identity(who)).value;
  const choose = (who: Who) => {
    lookedUp.value = { fund, who };
  };
  return [last?.fund === fund ? last.who : own ? { Address: own } : null, choose];
}

export interface Statement {
  /** Null if they have left. */
  member: Member | null;
  /** The id that they had when they last answered to what was asked for. */
  id?: string;
  lines: StatementLine[];
}

/** Null if neither the register nor any dividend knows `who`. */
export function useStatement(treasury: Treasury, who: Who): Loading<Statement | null> {
  const load = async () => {
    const [identity, lines] = await Promise.all([treasury.identity(who), treasury.statement(who)]);
    const { member = null, id } = identity ?? {};
    return member || lines.some((line) => line.row || line.is_unknown)
      ? { member, id, lines }
      : null;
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
