// The rows of a proposal: what a payment would pay each member, and what an import would make of each.

import { useState } from "preact/hooks";
import { type Change, memberOf, type RegisterAction, type RowChange } from "../../client/board.ts";
import {
  type Address,
  type Board,
  isByBank,
  listOf,
  type Motion,
  memberAddress,
  type PaymentOrder,
  type Row,
  type Slate,
  termsOf,
} from "../../client/index.ts";
import { count } from "../format.ts";
import { SETTLED, useLoad } from "../node.ts";
import { AccountLink, Badge, Card, Coins, Loaded, Notice, Text } from "../parts/basics.tsx";
import { moneyColumns } from "../parts/statement.tsx";
import { type Column, Paged, PagedTable, Pager, Table } from "../parts/table.tsx";
import { Consequences } from "./consequences.tsx";
import { change } from "./words.ts";

const ROWS_PER_PAGE = 25;

const ROWS_PER_VIEW = 500;
/** Adding up more rows than these waits for a press. */
const ROWS_ADDED_UNASKED = 5_000;

interface PaymentProps {
  board: Board;
  order: PaymentOrder;
  members: string;
}

/** Each row is rounded, so only all of them give the totals. */
function DividendTotals({ board, order, members }: PaymentProps) {
  const [isAsked, ask] = useState(Number(members) <= ROWS_ADDED_UNASKED);
  const load = async () => {
    let [paid, withheld, from] = [0n, 0n, null as Address | null];
    for (let hasMore = isAsked; hasMore; hasMore = from !== null) {
      const { items, next } = await board.rows(order, from, ROWS_PER_VIEW);
      for (const row of items)
        [paid, withheld] = [paid + BigInt(row.amount), withheld + BigInt(row.withheld)];
      from = next;
    }
    return { paid, withheld };
  };
  const totals = useLoad(load, [Number(isAsked)], SETTLED);
  if (!isAsked) {
    return (
      <div class="actions">
        <button type="button" onClick={() => ask(true)}>
          Add up the rows
        </button>
      </div>
    );
  }
  return (
    <Loaded from={totals}>
      {({ paid, withheld }) => (
        <p>
          Paid: <Coins amount={paid} />. Withheld: <Coins amount={withheld} />. Remainder:{" "}
          <Coins amount={BigInt(order.amount) - paid - withheld} />.
        </p>
      )}
    </Loaded>
  );
}

/** Who would join and leave the board. */
export function Seats({ board, next }: { board: Board; next: Address[] }) {
  const line = (verb: string, these: Address[], others: Address[]) =>
    these
      .filter((it) => !others.includes(it))
      .map((it) => (
        <p key={it}>
          {verb} the board: <AccountLink address={it} whole />
        </p>
      ));
  return (
    <Loaded from={useLoad(() => board.officers(), [], SETTLED)}>
      {({ addresses }) => [...line("Joins", next, addresses), ...line("Leaves", addresses, next)]}
    </Loaded>
  );
}

export function PaymentRows({ board, order, members }: PaymentProps) {
  // Where each page so far begins.
  const [starts, setStarts] = useState<(Address | null)[]>([null]);
  const from = starts.at(-1) ?? null;
  const list = listOf(order);
  const load = async () => {
    const { items, next } = await board.rows(order, from, ROWS_PER_PAGE);
    // Only a list can pay both a leaver and the member who has their id now.
    const withState = async (row: Row) => {
      const now =
        list && !isByBank(row) && (await board.treasury.identity({ Address: row.member.address }));
      return { ...row, hasLeft: !!now && !now.member };
    };
    return { items: await Promise.all(items.map(withState)), next };
  };
  const rows = useLoad(load, [from], SETTLED);
  const turn = (page: number) =>
    setStarts([...starts, rows.value?.next ?? null].slice(0, page + 1));
  const columns: Column<Row & { hasLeft: boolean }>[] = [
    {
      name: "Member",
      cell: ({ member, hasLeft }) => (
        <>
          <Text>{member.id}</Text> {hasLeft && <Badge tone="warn">has left</Badge>}
        </>
      ),
    },
    {
      name: "Address",
      kind: "extra",
      cell: (row) => (isByBank(row) ? "by bank" : <AccountLink address={row.member.address} />),
    },
    list
      ? { name: "Note", cell: ({ note }) => <Text>{note}</Text> }
      : { name: "Shares", kind: "number", cell: ({ member }) => count(member.shares) },
    ...moneyColumns(order),
  ];
  return (
    <Card title="Rows" aside="in the order of addresses">
      {termsOf(order) && <DividendTotals {...{ board, order, members }} />}
      <Pager
        page={starts.length - 1}
        size={ROWS_PER_PAGE}
        total={Number(list?.rows ?? members)}
        turn={rows.value && turn}
      />
      <Loaded from={rows}>{({ items }) => <Table items={items} columns={columns} />}</Loaded>
    </Card>
  );
}

export function CandidateRows({ board, slate }: { board: Board; slate: Slate }) {
  const columns: Column<string>[] = [{ name: "Name", cell: (name) => <Text>{name}</Text> }];
  return (
    <Card title="Candidates">
      <Loaded from={useLoad(() => board.treasury.candidates(slate), [], SETTLED)}>
        {(names) => (
          <PagedTable
            items={names}
            columns={columns}
            size={ROWS_PER_PAGE}
            empty="None has been uploaded."
          />
        )}
      </Loaded>
    </Card>
  );
}

export function ReturnedRows({ board, hash }: { board: Board; hash: string }) {
  return (
    <Card title="Rows">
      <Loaded from={useLoad(() => board.returns(hash), [], SETTLED)}>
        {(items) => (
          <PagedTable
            items={items}
            size={ROWS_PER_PAGE}
            empty="None has been uploaded."
            columns={[
              { name: "Cash-out", cell: ({ number }) => number },
              { name: "Member", cell: ({ member }) => <Text>{member}</Text> },
              {
                name: "Amount",
                kind: "number",
                cell: ({ amount }) => <Coins amount={amount} bare />,
              },
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}

/** The accounts that an order concerns, as ranges of their numbers. */
function rangesOf({ order }: Motion): [first: number, last: number][] {
  if (order.type === "invite") return order.members;
  if (order.type === "replace_keys") return [[order.member, order.member]];
  return "members" in order ? order.members.map((number) => [number, number]) : [];
}

/** Each takes a request. */
const ACCOUNTS_PER_PAGE = 10;

/** An order names only accounts, and officers know members by their ids. */
export function AccountRows({ board, motion }: { board: Board; motion: Motion }) {
  const [page, turn] = useState(0);
  const shown: Address[] = [];
  let total = 0;
  for (const [first, last] of rangesOf(motion)) {
    const from = first + Math.max(0, page * ACCOUNTS_PER_PAGE - total);
    for (let number = from; number <= last && shown.length < ACCOUNTS_PER_PAGE; number++) {
      shown.push(memberAddress(motion.guardian, number));
    }
    total += last - first + 1;
  }
  const withId = async (address: Address) => ({
    address,
    id: (await board.treasury.member({ Address: address }))?.id,
  });
  const rows = useLoad(() => Promise.all(shown.map(withId)), shown, SETTLED);
  if (total === 0) return null;
  return (
    <>
      <Loaded from={rows}>
        {(items) => (
          <Table
            items={items}
            columns={[
              {
                name: "Member",
                cell: ({ id }) =>
                  id ? <Text>{id}</Text> : <Badge tone="warn">not in the register</Badge>,
              },
              { name: "Account", cell: ({ address }) => <AccountLink address={address} /> },
            ]}
          />
        )}
      </Loaded>
      <Pager page={page} size={ACCOUNTS_PER_PAGE} total={total} turn={turn} />
    </>
  );
}

const isMoved = ({ before, after }: RowChange) =>
  !!before && !!after && before.address !== after.address;

/** The shares whose dividends it sends elsewhere. */
function weight(row: RowChange): number {
  const [before = 0, after = 0] = [row.before, row.after].map((it) => Number(it?.shares ?? 0));
  return isMoved(row) ? Math.max(before, after) : Math.abs(after - before);
}

const total = (rows: RowChange[], when: "before" | "after") =>
  `${rows.reduce((sum, row) => sum + BigInt(row[when]?.shares ?? 0), 0n)}`;

/** Joins the two rows of an address that passes from one id to another: it is the same member's. */
function withRenames(rows: RowChange[], changes: Change[]): RowChange[] {
  const left = new Set(changes.flatMap((it) => ("Leave" in it ? it.Leave.id : [])));
  const freed = new Map(
    rows.flatMap(({ before }) =>
      before && left.has(before.id) ? [[before.address, before] as const] : [],
    ),
  );
  // A member who stays is not the leaver whose address they get.
  const newcomers = rows.filter(({ id, before }) => !before || left.has(id));
  const taken = new Set(newcomers.map(({ after }) => after?.address));
  return rows.flatMap(({ id, before, after }) => {
    const stayer = left.has(id) ? null : before;
    const isGone = before && (left.has(id) ? !taken.has(before.address) : !after);
    return [
      ...(isGone ? [{ id, before, after: null }] : []),
      ...(after ? [{ id, before: stayer ?? freed.get(after.address) ?? null, after }] : []),
    ];
  });
}

const isRenamed = ({ before, after }: RowChange) => !!before && !!after && before.id !== after.id;

const KINDS = [
  { name: "new address", tone: "warn" },
  { name: "leaves", tone: "bad" },
  { name: "other shares", tone: "plain" },
  { name: "joins", tone: "good" },
  { name: "new id", tone: "plain" },
] as const;

type Kind = (typeof KINDS)[number];

function kindOf(row: RowChange): Kind {
  const [moves, leaves, stays, joins, renamed] = KINDS;
  if (isRenamed(row)) return renamed;
  if (isMoved(row)) return moves;
  if (!row.after) return leaves;
  return row.before ? stays : joins;
}

/** It can show one kind alone, since one leaver would be lost among thousands who join. */
function ChangeTable({ rows }: { rows: RowChange[] }) {
  const [only, show] = useState<Kind | null>(null);
  const kinds = KINDS.filter((kind) => rows.some((row) => kindOf(row) === kind));
  const shares = ({ before, after }: RowChange) =>
    [before, after].flatMap((row) => (row ? [count(row.shares)] : [])).join(" → ");
  return (
    <>
      {rows.length > ROWS_PER_PAGE && kinds.length > 1 && (
        <div class="actions">
          {[null, ...kinds].map((kind) => (
            <button
              key={kind?.name ?? "all"}
              type="button"
              disabled={kind === only}
              onClick={() => show(kind)}
            >
              {kind ? `Only “${kind.name}”` : "All rows"}
            </button>
          ))}
        </div>
      )}
      <PagedTable
        key={only?.name}
        items={only ? rows.filter((row) => kindOf(row) === only) : rows}
        size={ROWS_PER_PAGE}
        empty="It changes no member's row."
        columns={[
          {
            name: "Member",
            cell: (row) => (
              <>
                {isRenamed(row) && (
                  <>
                    <Text>{row.before?.id ?? ""}</Text> →{" "}
                  </>
                )}
                <Text>{row.id}</Text>
              </>
            ),
          },
          {
            name: "Change",
            cell: (row) => <Badge tone={kindOf(row).tone}>{kindOf(row).name}</Badge>,
          },
          {
            name: "Address",
            cell: ({ before, after }) => (
              <AccountLink address={(after ?? before)?.address ?? ""} whole />
            ),
          },
          { name: "Shares", kind: "number", cell: shares },
        ]}
      />
    </>
  );
}

export function ChangedRows({ board, action }: { board: Board; action: RegisterAction }) {
  const load = async () => {
    const review = await board.review(action);
    if (!review) return null;
    const [{ changes }, rows] = [review, withRenames(review.rows, review.changes)];
    // New addresses come first, since they send a member's money elsewhere.
    rows.sort(
      (one, other) => Number(isMoved(other)) - Number(isMoved(one)) || weight(other) - weight(one),
    );
    const vacated = new Set(rows.filter(isMoved).map(({ before }) => before?.address));
    const isPartOfMove = (it: (typeof changes)[number]) =>
      "Retire" in it && vacated.has(it.Retire.address);
    const needsWords = (it: (typeof changes)[number]) =>
      "Correct" in it || (memberOf(it) === null && !isPartOfMove(it));
    return { rows, changes, others: changes.filter(needsWords) };
  };
  return (
    <Card title="Rows" aside="new addresses first, and then the most shares">
      <Loaded from={useLoad(load, [], SETTLED)}>
        {(found) => {
          if (!found) return <p class="empty">Its own rows have not been published.</p>;
          const { rows, changes, others } = found;
          return (
            <>
              {others.length > 0 && (
                <Notice tone="warn">
                  <Paged items={others} size={ROWS_PER_PAGE} empty="">
                    {(page) => <Text>{page.map(change).join(" ")}</Text>}
                  </Paged>
                </Notice>
              )}
              <Consequences board={board} changes={changes} />
              <p>
                Joining: {count(rows.filter((row) => !row.before).length)}. Leaving:{" "}
                {count(rows.filter((row) => !row.after).length)}. New addresses:{" "}
                {count(rows.filter(isMoved).length)}. New ids:{" "}
                {count(
                  rows.filter(isRenamed).length + changes.filter((it) => "Rename" in it).length,
                )}
                . The shares of these members go from {count(total(rows, "before"))} to{" "}
                {count(total(rows, "after"))}.
              </p>
              {(rows.length > 0 || others.length === 0) && <ChangeTable rows={rows} />}
            </>
          );
        }}
      </Loaded>
    </Card>
  );
}
