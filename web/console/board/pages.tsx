// The board's pages: what waits for approval, and one proposal with its rows.

import { useEffect, useMemo } from "preact/hooks";
import type { Proposal } from "../../client/board.ts";
import { Board, listOf, type Treasury } from "../../client/index.ts";
import { useKey } from "../device.ts";
import { count, moment } from "../format.ts";
import { node, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import { TreasuryLink } from "../pages/treasury.tsx";
import { AccountLink, Card, Fact, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { KeyForm } from "../parts/keyform.tsx";
import { PagedTable } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { isMoving, isOver, useAttempts } from "../sent.ts";
import { Answer, Outcome } from "./answer.tsx";
import { RestOfImport } from "./loading.tsx";
import { RestOfRecovery } from "./recovery.tsx";
import { AccountRows, CandidateRows, ChangedRows, PaymentRows, ReturnedRows } from "./rows.tsx";
import { inWords } from "./words.ts";

function useBoard(treasury: Treasury) {
  const board = useMemo(() => new Board(node, treasury), [treasury.address]);
  const pending = useLoad(
    () => Promise.all([board.proposals(), board.officers()]),
    [treasury.address],
    SLOW,
  );
  return { board, pending };
}

export function BoardPage({ treasury }: { treasury: Treasury }) {
  const [{ board, pending }, key, { decimals }] = [
    useBoard(treasury),
    useKey(),
    useChain().genesis.params,
  ];
  return (
    <>
      <Heading above={<TreasuryLink treasury={treasury} />} title="Proposals" />
      <RestOfImport board={board} />
      <RestOfRecovery board={board} />
      <Loaded from={pending}>
        {([proposals, { threshold }]) => (
          <Card title="Waiting for approval">
            <PagedTable
              items={proposals}
              empty="Nothing is waiting."
              columns={[
                {
                  name: "Proposal",
                  cell: (proposal) => (
                    <a class="clamp" href={routes.proposal(treasury.address, proposal.id)}>
                      <Text>{inWords(proposal, decimals)}</Text>
                    </a>
                  ),
                },
                {
                  name: "Approvals",
                  kind: "number",
                  cell: ({ approvers }) =>
                    `${approvers.length} of ${threshold}${key && approvers.includes(key.address) ? ", with yours" : ""}`,
                },
              ]}
            />
          </Card>
        )}
      </Loaded>
    </>
  );
}

function Details({
  board,
  proposal,
  threshold,
}: {
  board: Board;
  proposal: Proposal;
  threshold: number;
}) {
  const order = proposal.part === "fund" ? proposal.action.order : null;
  const { value } = useLoad(
    () => Promise.all([order && board.title(order), board.recordDate(proposal)]),
    [proposal.id],
    SLOW,
  );
  const [[title, record], list] = [value ?? [], order && listOf(order)];
  return (
    <>
      <p>
        <Text>{inWords(proposal, useChain().genesis.params.decimals)}</Text>
      </p>
      {proposal.part === "accounts" && <AccountRows board={board} motion={proposal.action} />}
      <dl>
        {title && (
          <Fact name="Its proposer says">
            <Text>{title}</Text>
          </Fact>
        )}
        {record && (
          <Fact name="Record date">
            {moment(record.time_ms)}, when {count(record.members)} members had{" "}
            {count(record.total_shares)} shares
          </Fact>
        )}
        {list && (
          <Fact name="The list's hash">
            <span class="mono">{list.root}</span>
          </Fact>
        )}
        <Fact name="Approvals">
          {proposal.approvers.length} of {threshold}
          {proposal.approvers.map((approver) => (
            <div key={approver}>
              <AccountLink address={approver} />
            </div>
          ))}
        </Fact>
      </dl>
    </>
  );
}

function Rows({ board, proposal }: { board: Board; proposal: Proposal }) {
  const record = useLoad(() => board.recordDate(proposal), [proposal.id], SETTLED).value;
  const kind = proposal.part === "fund" && proposal.action.order.kind;
  if (typeof kind === "object" && "Returns" in kind)
    return <ReturnedRows board={board} hash={kind.Returns.hash} />;
  const slate = "OpenWith" in proposal.action && proposal.action.OpenWith.rules.slate;
  if (slate) return <CandidateRows board={board} slate={slate} />;
  if (proposal.part === "fund" && record) {
    return <PaymentRows board={board} order={proposal.action.order} members={record.members} />;
  }
  const hasRows =
    proposal.part === "register" && ("Batch" in proposal.action || "Import" in proposal.action);
  return hasRows ? <ChangedRows board={board} action={proposal.action} /> : null;
}

/** What became of a proposal that is not pending, as far as the chain records that. */
function Gone({ board, id }: { board: Board; id: string }) {
  const { fund, register } = board.treasury;
  const load = async () => {
    const stateAt = async (level: "final" | "confirmed") => {
      if (await fund.view("payment_of", { proposal: id }, level)) return "done";
      if (!(await register.view("was_taken", { proposal: id }, level)))
        return node.at(level).motionFate(register.info.address, id);
      // The register counts an import as taken before its first chunk is loaded.
      return (await board.unfinishedImport(level)) ? "approved" : "done";
    };
    const [final, state] = [await stateAt("final"), await stateAt("confirmed")];
    return { isFinal: final === state, state };
  };
  return (
    <Loaded from={useLoad(load, [id], SLOW)}>
      {({ isFinal, state }) =>
        state === "approved" ? (
          <Notice tone="plain">The board has approved this.</Notice>
        ) : state === "done" ? (
          <Notice tone="good">
            This has been carried out{isFinal ? "." : ", which is not final yet."}
          </Notice>
        ) : state === "revoked" || state === "lapsed" ? (
          <Notice tone="plain">
            No such proposal is pending. It {state === "revoked" ? "was revoked" : "has lapsed"}
            {isFinal ? ", and was not carried out." : ", which is not final yet."}
          </Notice>
        ) : state === "pending" ? (
          <p class="soft">Loading…</p>
        ) : (
          <Notice tone="plain">
            No such proposal is pending. It was revoked or has lapsed, or it concerned a ballot
            {state === null && " or members' accounts"} and has been carried out.
          </Notice>
        )
      }
    </Loaded>
  );
}

export function ProposalPage({ treasury, id }: { treasury: Treasury; id: string }) {
  const [{ board, pending }, key] = [useBoard(treasury), useKey()];
  const subject = `${useChain().status.chain} proposal ${id} ${key?.address}`;
  const attempts = useAttempts(subject);
  useEffect(pending.reload, [attempts.filter(isOver).length]);
  const last = attempts.at(-1);
  const outcome = last && <Outcome attempt={last} />;
  // One that no node knows may have been lost, and signing again does no harm.
  const busy = attempts.some(isMoving);
  const above = (
    <>
      <TreasuryLink treasury={treasury} /> / <a href={routes.board(treasury.address)}>Proposals</a>
    </>
  );
  return (
    <>
      <Heading above={above} title="Proposal" id={id} />
      <RestOfImport board={board} approval={last?.info} />
      <RestOfRecovery board={board} />
      <Loaded from={pending}>
        {([proposals, { addresses, threshold }]) => {
          const proposal = proposals.find((it) => it.id === id);
          if (!proposal) {
            return (
              <>
                {!busy && <Gone board={board} id={id} />}
                {outcome}
              </>
            );
          }
          return (
            <div class="stack">
              <div class="pair">
                <Card title="What is proposed">
                  <Details board={board} proposal={proposal} threshold={threshold} />
                </Card>
                <Card title="Your answer">
                  {key && addresses.includes(key.address) ? (
                    <Answer
                      {...{ board, proposal, threshold, subject, busy }}
                      officer={key.address}
                    />
                  ) : (
                    <>
                      <p>
                        {key ? "This key is no officer's. " : ""}Open an officer's key to approve or
                        revoke this.
                      </p>
                      <KeyForm />
                    </>
                  )}
                  {outcome}
                </Card>
              </div>
              <Rows board={board} proposal={proposal} />
            </div>
          );
        }}
      </Loaded>
    </>
  );
}
