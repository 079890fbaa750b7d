// One dividend. The fund works its rows out on request, so only the page in view is ever read.

import type { ComponentChildren as Children } from "preact";
import { useState } from "preact/hooks";
import {
  type Address,
  bankedOf,
  isByBank,
  listOf,
  type Payment,
  type Row,
  type Treasury,
  termsOf,
  type Who,
} from "../../client/index.ts";
import { terms as inWords } from "../board/words.ts";
import { CURRENCY, coins, count, moment } from "../format.ts";
import { SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import {
  AccountLink,
  BlockLink,
  Card,
  Coins,
  Figure,
  Finality,
  Heading,
  Loaded,
  Notice,
  Text,
} from "../parts/basics.tsx";
import { PerhapsLost } from "../parts/loss.tsx";
import { NoMatch, type Statement, useMember, useStatement } from "../parts/member.tsx";
import { MemberSearch } from "../parts/search.tsx";
import { Arithmetic, moneyColumns } from "../parts/statement.tsx";
import { Pager, Table } from "../parts/table.tsx";
import { TreasuryLink } from "./treasury.tsx";

const ROWS_PER_PAGE = 25;
const ROWS_PER_SEARCH = 1_000;
/** About 1 MB. */
const ROWS_SEARCHED_UNASKED = 5_000;

const rowCount = ({ order, members }: Payment) => Number(listOf(order)?.rows ?? members);

interface Props {
  treasury: Treasury;
  dividend: Payment;
}

function Paying({ dividend, row }: { dividend: Payment; row: Row | null }) {
  return (
    <>
      {row && (
        <p>
          Member{" "}
          <strong>
            <Text>{row.member.id}</Text>
          </strong>{" "}
          {isByBank(row) ? (
            "was paid by bank."
          ) : (
            <>
              was paid at <AccountLink address={row.member.address} />.
            </>
          )}
        </p>
      )}
      <Arithmetic dividend={dividend} row={row} is_unknown={false} />
    </>
  );
}

/**
 * The row that had `id` in this dividend, when that is not `present`, the row of whoever has the id
 * now. Only all the rows can tell.
 */
function EarlierHolder(props: Props & { id: string; present: Row | null; none?: Children }) {
  const { treasury, dividend, id, present, none } = props;
  const [asked, setAsked] = useState(rowCount(dividend) <= ROWS_SEARCHED_UNASKED);
  const [from, setFrom] = useState<Address | null>(null);
  const search = async () => {
    if (!asked) return undefined;
    const { items, next } = await treasury.rows(dividend.order.id, from, ROWS_PER_SEARCH);
    const row = items.find(({ member }) => member.id === id);
    if (row || next === null) return { row };
    setFrom(next);
    return undefined;
  };
  const found = useLoad(search, [Number(asked), from], SETTLED);
  const ofPresent = none ?? <Paying dividend={dividend} row={present} />;
  const both = (earlier: Row) => (
    <>
      {present && (
        <>
          <p class="soft">The member who has this id now had another one then.</p>
          {ofPresent}
        </>
      )}
      {(present || !none) && <p class="soft">Another member had this id then.</p>}
      <Paying dividend={dividend} row={earlier} />
    </>
  );
  if (asked) {
    return <Loaded from={found}>{(found) => (found?.row ? both(found.row) : ofPresent)}</Loaded>;
  }
  return (
    <>
      {ofPresent}
      <p class="soft">That goes by who has this id now. Another member may have had it then.</p>
      <div class="actions">
        <button type="button" onClick={() => setAsked(true)}>
          Search all {count(rowCount(dividend))} rows
        </button>
      </div>
    </>
  );
}

/** The row that was paid at `address`, and then `present`, the row of whoever has the address now. */
function AtAddress(props: Props & { address: Address; present: Row | null; none?: Children }) {
  const { treasury, dividend, address, present, none } = props;
  const found = useLoad(() => treasury.rows(dividend.order.id, address, 1), [address], SETTLED);
  const show = (row: Row | undefined) => {
    if (row?.member.address !== address)
      return none ?? <Paying dividend={dividend} row={present} />;
    return (
      <>
        <Paying dividend={dividend} row={row} />
        {present && (
          <>
            <p class="soft">Another member has this address now.</p>
            <Paying dividend={dividend} row={present} />
          </>
        )}
      </>
    );
  };
  return <Loaded from={found}>{({ items }) => show(items[0])}</Loaded>;
}

function Part({ who, ...props }: Props & { who: Who }) {
  const { treasury, dividend } = props;
  const show = (found: Statement | null) => {
    const line = found?.lines.find((line) => line.dividend.order.id === dividend.order.id);
    const row = line?.row ?? null;
    const unknown = line?.is_unknown ? <Arithmetic {...line} /> : undefined;
    const none = found ? unknown : <NoMatch treasury={treasury} who={who} />;
    if ("Id" in who && row?.member.id !== who.Id) {
      return <EarlierHolder key={who.Id} {...props} id={who.Id} present={row} none={none} />;
    }
    if ("Address" in who && row?.member.address !== who.Address) {
      return <AtAddress {...props} address={who.Address} present={row} none={none} />;
    }
    return (
      none ?? (
        <>
          <Paying dividend={dividend} row={row} />
          {"Id" in who && listOf(dividend.order) && (
            <p class="soft">
              If another member had this id before, look their row up by their address.
            </p>
          )}
        </>
      )
    );
  };
  return <Loaded from={useStatement(treasury, who)}>{show}</Loaded>;
}

function Rows({ treasury, dividend }: Props) {
  // Where each page so far begins.
  const [starts, setStarts] = useState<(Address | null)[]>([null]);
  const from = starts.at(-1) ?? null;
  const rows = useLoad(
    () => treasury.rows(dividend.order.id, from, ROWS_PER_PAGE),
    [from],
    SETTLED,
  );
  const next = rows.value?.next ?? null;
  const turn = (page: number) => setStarts([...starts, next].slice(0, page + 1));
  return (
    <Card title="Rows" aside="in the order of addresses">
      <Pager
        page={starts.length - 1}
        size={ROWS_PER_PAGE}
        total={rowCount(dividend)}
        turn={rows.value && turn}
      />
      <Loaded from={rows}>
        {({ items }) => (
          <Table
            items={items}
            columns={[
              { name: "Member", cell: ({ member }) => <Text>{member.id}</Text> },
              {
                name: "Address",
                kind: "extra",
                cell: (row) =>
                  isByBank(row) ? "by bank" : <AccountLink address={row.member.address} />,
              },
              { name: "Shares", kind: "number", cell: ({ member }) => count(member.shares) },
              ...moneyColumns(dividend.order),
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Paid(props: Props) {
  const { order, paid, members, total_shares, height, time_ms } = props.dividend;
  const [who, choose] = useMember(props.treasury);
  const list = listOf(order);
  const [terms, { decimals }] = [termsOf(order), useChain().genesis.params];
  const bank = bankedOf(order)?.bank;
  const byBank = BigInt(bank?.total ?? 0);
  const load = () =>
    Promise.all([
      props.treasury.title(order),
      props.treasury.particulars(order.id),
      bank && byBank > 0n ? props.treasury.pot({ Bank: bank.seal }) : null,
    ]);
  const about = useLoad(load, [order.id], byBank > 0n ? SLOW : SETTLED);
  if (!about.value) return <Loaded from={about}>{() => null}</Loaded>;
  const [title, particulars, pot] = about.value;
  const { withheld = "0", retained = "0" } = particulars ?? {};
  const rest = BigInt(order.amount) - BigInt(paid) - byBank - BigInt(withheld) - BigInt(retained);
  return (
    <>
      {title && (
        <p class="question">
          <Text>{title}</Text>
        </p>
      )}
      <p>
        {list
          ? `There are ${count(list.rows)} rows in the list.`
          : `It went to ${count(members)} members, with ${count(total_shares)} shares.`}{" "}
        {terms && inWords(terms, (it) => `${coins(it, decimals)} ${CURRENCY}`).join(" ")}
      </p>
      <p class="soft">
        It began in block <BlockLink height={height} /> on {moment(time_ms)}, and paid by the
        register as it was on its record date
        {particulars && `, ${moment(particulars.record_ms)}`}.
      </p>
      <div class="figures">
        {Object.entries({
          Amount: order.amount,
          ...(pot === null
            ? { Paid: paid }
            : { "Paid in coins": paid, "By bank": byBank, "Left in its pot": pot }),
          Withheld: withheld,
          ...(list ? { Retained: retained } : { Remainder: rest }),
        }).map(([label, amount]) => (
          <Figure key={label} label={label} note={CURRENCY}>
            <Coins amount={amount} bare />
          </Figure>
        ))}
      </div>
      <div class="pair">
        <Card title="A member's part">
          <MemberSearch found={choose} />
          {who && <Part {...props} who={who} />}
        </Card>
        <Rows {...props} />
      </div>
    </>
  );
}

export function DividendPage({ treasury, id }: { treasury: Treasury; id: string }) {
  const payment = useLoad(() => treasury.payment(id), [id], SETTLED);
  const order = payment.value?.order;
  const isDividend = Boolean(order && (termsOf(order) ?? listOf(order)));
  const none = (
    <Notice tone="warn">
      {payment.value
        ? "This is the name of a grant or a withdrawal, and not of a dividend."
        : "No dividend of this name is final. One that is being paid shows here once it has landed."}
      {!payment.value && <PerhapsLost />}
    </Notice>
  );
  return (
    <>
      <Heading
        above={
          <>
            <TreasuryLink treasury={treasury} /> / {order && listOf(order) ? "List" : "Dividend"}
          </>
        }
        title={id}
      >
        {isDividend && <Finality final />}
      </Heading>
      <Loaded from={payment}>
        {(found) => (found && isDividend ? <Paid treasury={treasury} dividend={found} /> : none)}
      </Loaded>
    </>
  );
}
