// Cancelling a transaction that has not ended, with its sender's key, and what came of it.

import { useState } from "preact/hooks";
import { type Contract, type Hex, messageOf, type TransactionInfo } from "../../client/index.ts";
import { adopt, useActors } from "../actors.ts";
import { useKey } from "../device.ts";
import { confirmed, node, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import { type Attempt, signAndSend, useAttempts } from "../sent.ts";
import { Card, Notice, Text, TransactionLink } from "./basics.tsx";
import { Deliberate } from "./deliberate.tsx";
import { KeyForm } from "./keyform.tsx";

export interface Cancelling {
  subject: string;
  attempts: Attempt[];
  /** A cancel has ended it, or has used up its nonce. */
  cancelled: boolean;
}

const isOpen = ({ status }: TransactionInfo) => status !== "succeeded" && status !== "failed";

/** Whether the node still has the target open after the block in which its cancel is said to have won. */
function isUndone({ info: cancel }: Attempt, target: TransactionInfo | null | undefined): boolean {
  const wonAt = cancel?.status === "succeeded" ? cancel.ended_height : null;
  return wonAt !== null && !!target && isOpen(target) && target.height > wonAt;
}

export function useCancelling(id: Hex, info: TransactionInfo | null | undefined): Cancelling {
  const subject = `${useChain().status.chain} cancel ${id.toLowerCase()}`;
  const attempts = useAttempts(subject).map((it) =>
    isUndone(it, info) ? { ...it, info: null } : it,
  );
  const winner = info?.failure?.winner;
  const lostToCancel = useLoad(
    async () => {
      const action = winner ? (await node.signedTransaction(winner)).transaction.action : null;
      return action?.type === "cancel" && action.nonce === info?.nonce;
    },
    [winner],
    SETTLED,
  ).value;
  const cancelled =
    info?.failure?.code === "cancelled" ||
    lostToCancel === true ||
    attempts.some((attempt) => attempt.info?.status === "succeeded");
  return { subject, attempts, cancelled };
}

/** What became of the cancels that were signed in this browser. */
function Outcome({ attempts, cancelled }: Cancelling) {
  const attempt = attempts.find(({ info }) => info?.status === "succeeded") ?? attempts.at(-1);
  if (!attempt) return null;
  const { id, info, refusal, sending, unheard } = attempt;
  const link = <TransactionLink id={id} />;
  const unsaved = !info?.final && " That is not final yet.";
  if (info?.status === "succeeded") {
    return (
      <Notice tone={info.final ? "good" : "plain"}>
        <strong>Your cancel worked:</strong> {link}.{unsaved}
      </Notice>
    );
  }
  const trouble = refusal ?? info?.failure?.message;
  if (trouble && cancelled) return <Notice tone="plain">It was cancelled already.</Notice>;
  if (trouble) {
    return (
      <Notice tone="bad">
        <strong>Nothing was cancelled:</strong> <Text>{trouble}</Text>.{!refusal && unsaved}
      </Notice>
    );
  }
  if (unheard) {
    return (
      <Notice tone="bad">
        <strong>Your cancel {link} may or may not have arrived,</strong> as the node cannot be
        reached. {sending ? "Still trying…" : "Cancel again once it answers."}
      </Notice>
    );
  }
  if (info === null && !sending) {
    return (
      <Notice tone="warn">
        The node does not know your cancel {link}, which may or may not take effect.
      </Notice>
    );
  }
  return <Notice tone="plain">Your cancel {link} is on its way. It has had no effect yet…</Notice>;
}

const has = (contract: Contract | null, method: string): contract is Contract =>
  contract?.methods.some(({ name }) => name === method) === true;

/** Whether it is a call to one of a treasury's contracts that runs, or is an officer's. */
async function lapsesApprovals({ contract, sender, status }: TransactionInfo): Promise<boolean> {
  const called = contract ? await confirmed.contract(contract) : null;
  if (!has(called, "proposals")) return false;
  const [read] = called.info.reads;
  const register = read ? await confirmed.contract(read) : called;
  if (!has(register, "officers")) return false;
  const { addresses } = await register.view<{ addresses: string[] }>("officers");
  return status === "running" || addresses.includes(sender);
}

function Offer({ info, subject, attempts }: Cancelling & { info: TransactionInfo }) {
  const { rules } = useChain().terms;
  const [asked, setAsked] = useState(false);
  const [trouble, setTrouble] = useState<string | null>(null);
  // A cancel must not wait for this, so the warning stands until it is known not to apply.
  const lapses = useLoad(() => lapsesApprovals(info), [info.contract, info.status], SLOW).value;
  const cancel = () => {
    setAsked(false);
    setTrouble(null);
    signAndSend(info.sender, { type: "cancel", nonce: info.nonce }, { subject }).catch((error) =>
      setTrouble(messageOf(error)),
    );
  };
  // The question opens below the button, so that nothing new appears under the pointer.
  return (
    <div class="stack">
      <div class="actions">
        <button
          type="button"
          aria-expanded={asked}
          disabled={attempts.some(({ sending }) => sending)}
          onClick={() => setAsked(true)}
        >
          Cancel this transaction
        </button>
      </div>
      <p>
        {info.status === "pending"
          ? "A cancel can come too late. If a block takes the transaction first and it ends there, as a transfer does, it stands. This page will say which happened."
          : "If the cancel arrives before the call ends, it undoes the call, and returns the attached money and the unused fee. The fee so far is spent."}{" "}
        The cancel has a small fee of its own.
      </p>
      {info.contract && lapses !== false && (
        <Notice tone="warn">
          {rules < 5
            ? "In a treasury, cancelling an officer's call, or one that is running, also lapses the approvals that are pending or waiting in the same contract. Any other dividend, grant or withdrawal that is in line is then not paid, and must be approved again."
            : "In a treasury, cancelling an approval also lapses the approvals of the same proposal that wait behind it, or all of them if it is running."}
        </Notice>
      )}
      {asked && (
        <fieldset class="actions" aria-label="Cancel it?">
          <strong>Cancel it?</strong>
          <button type="button" onClick={() => setAsked(false)}>
            Keep it
          </button>
          <Deliberate primary press={cancel}>
            Sign and cancel
          </Deliberate>
        </fieldset>
      )}
      {trouble && (
        <Notice tone="bad">
          <Text>{trouble}</Text>
        </Notice>
      )}
    </div>
  );
}

/** A cancel names a nonce of its own sender, so no other key may be offered the button. */
export function Cancel(props: Cancelling & { info: TransactionInfo | null }) {
  const [key, actors, { info }] = [useKey(), useActors(), props];
  const check = async () => !!key && !!info && adopt(key, info.sender);
  const isSenders = useLoad(check, [key?.address, info?.sender], SETTLED).value;
  const open = info && !props.cancelled && isOpen(info);
  if (!open && props.attempts.length === 0) return null;
  return (
    <Card title="Cancel">
      {open &&
        (actors.includes(info.sender) ? (
          <Offer {...props} info={info} />
        ) : (
          <>
            <p>
              Only its sender can cancel it
              {key && isSenders === false && ", and the open key is another"}.
              {info.status === "running" &&
                " The contract's authority, such as a treasury's board, can also stop it."}
            </p>
            <KeyForm />
          </>
        ))}
      <Outcome {...props} />
    </Card>
  );
}
