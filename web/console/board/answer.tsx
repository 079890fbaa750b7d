// An officer's answer to a proposal: approve or revoke it, and follow that until it is final.

import { useState } from "preact/hooks";
import type { Proposal } from "../../client/board.ts";
import {
  type Action,
  type Address,
  type Board,
  highestUnitPrice,
  maxFee,
  maxPrice,
  memberNumber,
  messageOf,
  type TransactionInfo,
} from "../../client/index.ts";
import { keysOf } from "../actors.ts";
import { signsByPasskey } from "../member/membership.ts";
import { confirmed, SLOW, useChain, useLoad } from "../node.ts";
import { Loaded, Notice, Text, TransactionLink } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { Fee } from "../parts/fee.tsx";
import { Place, Progress } from "../parts/progress.tsx";
import { type Attempt, signAndSend } from "../sent.ts";
import { ChangedEffect, type Effects } from "./effects.tsx";
import { loadAfter } from "./loading.tsx";

/** What an attempt's `choice` stands for. */
const [REVOCATION, APPROVAL, REJECTION] = [0, 1, 2];
const FROZEN = "your account is frozen, because its keys are in dispute";
const ANSWERS = ["revocation", "approval", "rejection"];

/** Whether an answer was to an earlier proposal with the same id, or has been reversed elsewhere. */
export function isOutdated({ info, choice }: Attempt, { approvers }: Proposal): boolean {
  if (!info?.final || info.failure) return false;
  const stands = approvers.includes(info.sender);
  if (choice === APPROVAL) return !stands;
  return stands || approvers.length === 0 || (choice === REJECTION && info.result === true);
}

export function Outcome({ attempt: { id, info, refusal, choice, sending } }: { attempt: Attempt }) {
  const [yours, link] = [`Your ${ANSWERS[Number(choice)]}`, <TransactionLink key={id} id={id} />];
  const trouble = refusal ?? info?.failure?.message;
  if (trouble !== undefined) {
    return (
      <Notice tone="bad">
        {yours} does not count: <Text>{trouble}</Text>. {info && link}
      </Notice>
    );
  }
  if (choice === REVOCATION && info?.motion?.is_done) {
    return (
      <Notice tone="bad">
        {yours} came too late, and found nothing to take back. The proposal was carried out first
        {info.final ? "." : ", which is not final yet."} {link}
      </Notice>
    );
  }
  if (info?.final && info.result === false) {
    return (
      <Notice tone="warn">
        {yours} found nothing to take back.{" "}
        {choice === REJECTION
          ? "Another officer answered first."
          : "Your approval had been used, or had ended."}{" "}
        {link}
      </Notice>
    );
  }
  if (info?.final) {
    return (
      <Notice tone="good">
        {yours} is final: {link}
      </Notice>
    );
  }
  if (info?.progress) return <Progress live={info.progress} />;
  if (info?.waiting) {
    return (
      <Notice tone="warn">
        {yours} is waiting: {link}. <Place waiting={info.waiting} /> You can close this page.
      </Notice>
    );
  }
  return info === null && !sending ? (
    <Notice tone="warn">
      {yours} is unknown to this node, and may or may not count. Look up {link} later, or sign it
      again.
    </Notice>
  ) : (
    <Notice tone="plain">
      {yours} is on its way: {link}. It is not final yet…
    </Notice>
  );
}

interface Props {
  board: Board;
  proposal: Proposal;
  officer: Address;
  subject: string;
  effects: Effects;
  /** Whether an answer from this browser is on its way. */
  busy: boolean;
}

export function Answer({ board, proposal, officer, subject, effects, busy }: Props) {
  const { terms, moving } = useChain();
  const [trouble, setTrouble] = useState<string | null>(null);
  const [signing, setSigning] = useState(false);
  const hasApproved = proposal.approvers.includes(officer);
  // It is made ready before the press, so it names the treasury as this page has shown it.
  const load = async () => {
    const approval = await board.approval(proposal, officer);
    const { mayBeLast, mustWait } = await board.ahead(proposal, officer);
    const [fault, { balance }, keys, { calls }, loading, loadingNow] = await Promise.all([
      hasApproved ? null : board.obstacle(proposal, officer),
      confirmed.account(officer),
      memberNumber(officer) === null ? null : keysOf(officer),
      confirmed.openCalls(officer),
      mayBeLast ? board.loadingFee(proposal, highestUnitPrice(terms)) : 0n,
      mayBeLast ? board.loadingFee(proposal, terms.params.unit_price) : 0n,
    ]);
    const hasOpenCall =
      approval.type === "call" && calls.some(({ contract }) => contract === approval.contract);
    const obstacle = keys?.frozen_by?.length ? FROZEN : fault;
    const purses = [balance, keys?.sponsorship ?? "0"];
    return { approval, obstacle, purses, hasOpenCall, loading, loadingNow, mayBeLast, mustWait };
  };
  const ready = useLoad(
    load,
    [
      officer,
      proposal.approvers.join(),
      proposal.part === "accounts" ? proposal.obstacle : null,
      highestUnitPrice(terms),
      terms.params.unit_price,
    ],
    SLOW,
  );
  const [limit, isMember] = [maxPrice(terms), memberNumber(officer) !== null];
  const form = [isMember, !!limit, signsByPasskey(officer)] as const;
  const send = async (action: Action, choice: number) => {
    const mayLoad = choice === APPROVAL && "Import" in proposal.action;
    const onEnd = mayLoad ? (ended: TransactionInfo) => loadAfter(board, ended) : undefined;
    setTrouble(null);
    setSigning(true);
    try {
      if (choice !== APPROVAL || (await effects.isAsShown()))
        await signAndSend(officer, action, { subject, choice }, { maxPrice: limit, onEnd });
    } catch (error) {
      setTrouble(messageOf(error));
    }
    setSigning(false);
  };
  const isIdle = moving && !busy && !signing;
  const revoke = (
    <Deliberate
      press={() => send(board.revocation(proposal), hasApproved ? REVOCATION : REJECTION)}
      disabled={!isIdle}
    >
      {hasApproved ? "Sign and revoke" : "Sign and reject"}
    </Deliberate>
  );
  const approve = ({
    approval,
    obstacle,
    purses,
    hasOpenCall,
    loading,
    loadingNow,
    mayBeLast,
    mustWait,
  }: Awaited<ReturnType<typeof load>>) => {
    // An order about members' accounts is no call, and pays only for its size.
    const fee =
      approval.type === "call"
        ? `${BigInt(maxFee(approval, highestUnitPrice(terms), ...form)) + loading}`
        : null;
    // A rise that has yet to come keeps nobody from approving.
    const due =
      approval.type === "call"
        ? BigInt(maxFee(approval, terms.params.unit_price, ...form)) + loadingNow
        : 1n;
    const isAffordable = purses.some((it) => BigInt(it) >= due);
    return (
      <>
        {obstacle && (
          <Notice tone="bad">
            It cannot be approved here: <Text>{obstacle}</Text>.
          </Notice>
        )}
        {!isAffordable && <Notice tone="warn">This key has too little for the fee.</Notice>}
        {hasOpenCall && !busy && (
          <Notice tone="warn">
            Another call of yours runs or waits here. If it approves this, you need not sign again.
          </Notice>
        )}
        {!obstacle && mayBeLast && (
          <p>
            {mustWait
              ? "Other calls go first. After them, yours may be the last approval, and carry this out."
              : "Yours would be the last approval, and would carry this out."}{" "}
            That cannot be undone.
          </p>
        )}
        {!obstacle && loading > 0n && (
          <p>This tab then loads the rows, so keep it open until that is done.</p>
        )}
        <ChangedEffect effects={effects} />
        <div class="actions">
          <Deliberate
            primary
            press={() => send(approval, APPROVAL)}
            disabled={!isIdle || !isAffordable || obstacle !== null || !effects.value}
          >
            Sign and approve
          </Deliberate>
          {proposal.approvers.length === 0 && revoke}
          {fee && <Fee amount={fee} />}
        </div>
      </>
    );
  };
  return (
    <div class="stack">
      {hasApproved ? (
        <>
          <p>
            You have approved this.
            {proposal.approvers.length === 1 && " Revoking the only approval removes the proposal."}
          </p>
          <div class="actions">{revoke}</div>
        </>
      ) : (
        <Loaded from={ready}>{approve}</Loaded>
      )}
      {trouble && (
        <Notice tone="bad">
          Nothing was signed: <Text>{trouble}</Text>
        </Notice>
      )}
    </div>
  );
}
