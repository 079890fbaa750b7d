// The board's pages: what waits for approval, and one proposal with its rows.

import type { ComponentChildren as Children } from "preact";
import { useEffect, useMemo } from "preact/hooks";
import type { Proposal } from "../../client/board.ts";
import { type Fate, fateOf, runningProposals, timesDoneBefore } from "../../client/fates.ts";
import { type Address, Board, listOf, type Treasury } from "../../client/index.ts";
import { useKey } from "../device.ts";
import { counted } from "../format.ts";
import { node, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import { TreasuryLink } from "../pages/treasury.tsx";
import { AccountLink, Card, Fact, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { KeyForm } from "../parts/keyform.tsx";
import { Progress } from "../parts/progress.tsx";
import { PagedTable } from "../parts/table.tsx";
import { routes } from "../routes.ts";
import { isMoving, isOver, useAttempts } from "../sent.ts";
import { Answer, isOutdated, Outcome } from "./answer.tsx";
import { Consequences } from "./consequences.tsx";
import { EffectFacts, type Effects, EffectWarning, useEffects } from "./effects.tsx";
import { RestOfImport } from "./loading.tsx";
import { useOfficer } from "./officer.ts";
import { RestOfRecovery } from "./recovery.tsx";
import {
  AccountRows,
  CandidateRows,
  ChangedRows,
  PaymentRows,
  ReturnedRows,
  Seats,
} from "./rows.tsx";
import { inWords } from "./words.ts";

function useBoard(treasury: Treasury) {
  const board = useMemo(() => new Board(node, treasury), [treasury.address]);
  const pending = useLoad(
    () => Promise.all([board.allProposals(), board.officers(), runningProposals(node, board)]),
    [treasury.address],
    SLOW,
  );
  return { board, pending, officer: useOfficer(pending.value?.[1].addresses) };
}

export function BoardPage({ treasury }: { treasury: Treasury }) {
  const [{ board, pending, officer }, { decimals }] = [
    useBoard(treasury),
    useChain().genesis.params,
  ];
  return (
    <>
      <Heading above={<TreasuryLink treasury={treasury} />} title="Proposals" />
      <RestOfImport board={board} />
      <RestOfRecovery board={board} />
      <Loaded from={pending}>
        {([{ live }, { threshold }, running]) => (
          <Card title="Waiting for approval">
            <PagedTable
              items={live}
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
                  cell: ({ id, approvers }) =>
                    running.has(id)
                      ? "an approval is running"
                      : `${approvers.length} of ${threshold}${officer && approvers.includes(officer) ? ", with yours" : ""}`,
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
  effects,
}: {
  board: Board;
  proposal: Proposal;
  threshold: number;
  effects: Effects;
}) {
  const order = proposal.part === "fund" ? proposal.action.order : null;
  const title = useLoad(async () => order && board.title(order), [proposal.id], SLOW).value;
  const isInvitation = proposal.part === "accounts" && proposal.action.order.type === "invite";
  const [list, { genesis, terms }] = [order && listOf(order), useChain()];
  return (
    <>
      <p>
        <Text>{inWords(proposal, genesis.params.decimals)}</Text>
      </p>
      {isInvitation && terms.rules >= 5 && (
        <p>Every earlier link to these accounts stops working.</p>
      )}
      {"SetOfficers" in proposal.action && (
        <Seats board={board} next={proposal.action.SetOfficers.addresses} />
      )}
      <EffectWarning effects={effects} />
      {proposal.part === "accounts" && <AccountRows board={board} motion={proposal.action} />}
      <dl>
        {title && (
          <Fact name="Its proposer says">
            <Text>{title}</Text>
          </Fact>
        )}
        {list && (
          <Fact name="The list's hash">
            <span class="mono">{list.root}</span>
          </Fact>
        )}
        <EffectFacts effects={effects} />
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
  const { action } = proposal;
  const slate =
    ("OpenWith" in action && action.OpenWith.rules.slate) ||
    ("OpenSecret" in action && action.OpenSecret.rules.slate);
  if (slate) return <CandidateRows board={board} slate={slate} />;
  if (proposal.part === "fund" && record) {
    return <PaymentRows board={board} order={proposal.action.order} members={record.members} />;
  }
  if ("Amend" in proposal.action)
    return <Consequences board={board} changes={proposal.action.Amend} />;
  const hasRows =
    proposal.part === "register" && ("Batch" in proposal.action || "Import" in proposal.action);
  return hasRows ? <ChangedRows board={board} action={proposal.action} /> : null;
}

const FATES: Record<Fate, string> = {
  done: "This has been carried out",
  "done by another":
    "This proposal never had enough approvals. Another with the same terms has been carried out since",
  unfinished: "The board has approved this. An officer has yet to finish it",
  replaced:
    "The board approved this import, and replaced it by another before it was wholly loaded",
  revoked: "No such proposal is pending. It was revoked, and was not carried out",
  "given up":
    "No such proposal is pending. It was revoked, or was an import that another replaced before rules 6",
  lapsed: "No such proposal is pending. It has lapsed, and was not carried out",
  pending: "This has just been proposed",
  unknown: "No such proposal is pending, and the chain has no record of what became of it",
};

/** What became of a proposal that is not pending, and of earlier ones with its id. */
function Gone({ board, id }: { board: Board; id: string }) {
  const load = async () =>
    [
      await fateOf(node, board, id, "final"),
      await fateOf(node, board, id, "confirmed"),
      await timesDoneBefore(board, id),
    ] as const;
  return (
    <Loaded from={useLoad(load, [id], SLOW)}>
      {([final, fate, times]) => (
        <>
          {times > 0 && (
            <Notice tone="good">
              These terms were carried out {counted(times, "time")}, and were then proposed again.
            </Notice>
          )}
          <Notice tone={fate === "done" ? "good" : "plain"}>
            {times > 0 && "The latest proposal: "}
            {FATES[fate]}
            {final === fate ? "." : ", which is not final yet."}
          </Notice>
          <p class="soft">
            Terms that are proposed again can keep their id, so this is about their latest proposal.
          </p>
        </>
      )}
    </Loaded>
  );
}

/** A proposal beside the officer's answer. `officer` is null if the open key is no officer's. */
function Pending(props: {
  board: Board;
  proposal: Proposal;
  threshold: number;
  officer: Address | null | undefined;
  subject: string;
  busy: boolean;
  children: Children;
}) {
  const { board, proposal, threshold, officer, subject, busy } = props;
  const [effects, key] = [useEffects(board, proposal), useKey()];
  return (
    <div class="pair">
      <Card title="What is proposed">
        <Details {...{ board, proposal, threshold, effects }} />
      </Card>
      <Card title="Your answer">
        {officer ? (
          <Answer {...{ board, proposal, officer, subject, effects, busy }} />
        ) : (
          officer === null && (
            <>
              <p>
                {key ? "This key is no officer's. " : ""}Open an officer's key to approve or revoke
                this.
              </p>
              <KeyForm />
            </>
          )
        )}
        {props.children}
      </Card>
    </div>
  );
}

export function ProposalPage({ treasury, id }: { treasury: Treasury; id: string }) {
  const [{ board, pending, officer }, key] = [useBoard(treasury), useKey()];
  const subject = `${useChain().status.chain} proposal ${id} ${officer ?? key?.address}`;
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
      <RestOfImport board={board} />
      <RestOfRecovery board={board} />
      <Loaded from={pending}>
        {([proposals, { threshold }, running]) => {
          const live = running.get(id);
          if (live)
            return (
              <Card title="An approval is running, and may be carrying this out">
                <Progress live={live} />
                <p>
                  Only its end shows whether it is the last. Enough officers can stop it, with{" "}
                  <span class="mono">marrowgate treasury stop</span>. A revocation by{" "}
                  <span class="mono">marrowgate treasury revoke</span> waits behind it, and counts
                  if this is still pending then.
                </p>
                {last?.id !== live.id && outcome}
              </Card>
            );
          const proposal = [...proposals.live, ...proposals.dead].find((it) => it.id === id);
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
              {proposals.dead.includes(proposal) && (
                <Notice tone="warn">
                  A payment with this id has been made, so no approval can carry this out.
                </Notice>
              )}
              <Pending key={id} {...{ board, proposal, threshold, officer, subject, busy }}>
                {last && !isOutdated(last, proposal) && outcome}
              </Pending>
              <Rows board={board} proposal={proposal} />
            </div>
          );
        }}
      </Loaded>
    </>
  );
}
