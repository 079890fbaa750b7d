// How a member's pages send, and what they say until the outcome is known.

import type { ComponentChildren as Children } from "preact";
import { useOnChange } from "../node.ts";
import { Notice, Reason } from "../parts/basics.tsx";
import { type Attempt, isInDoubt, isMoving, isOver, troubleOf, useAttempts } from "../sent.ts";
import { Act } from "./parts.tsx";

/** What is known of the transactions that were signed for one purpose. `done` is such as "paid". */
export function Standing({ attempts, done }: { attempts: Attempt[]; done: string }) {
  const open = attempts.filter((it) => !isOver(it));
  if (open.some(({ info }) => info)) return <OnItsWay />;
  const trouble = troubleOf(attempts.at(-1));
  if (open.length === 0) return trouble ? <Failed done={done}>{trouble}</Failed> : null;
  const isTrying = open.some(({ sending }) => sending);
  if (isTrying && !open.some(({ unheard }) => unheard))
    return <Notice tone="plain">Sending… This may have been {done}, so do not do it again.</Notice>;
  return (
    <Notice tone="warn">
      This may have been {done}, or may still be. Do not do it again in another way.{" "}
      {isTrying ? "Still trying…" : "It is safe to send it again from this page."}{" "}
      {trouble && open.some(isInDoubt) && (
        <>
          The last try was refused: <Reason>{trouble}</Reason>.
        </>
      )}
    </Notice>
  );
}

export const OnItsWay = () => <Notice tone="plain">It is on its way, and is not final yet.</Notice>;

export function Failed({ done, children }: { done: string; children: string }) {
  return (
    <Notice tone="bad">
      It was not {done}: <Reason>{children}</Reason>.
    </Notice>
  );
}

/** A button for what does no harm if it is sent twice. `sign` notes it under `subject`. */
export function Send(props: {
  subject: string;
  sign: () => Promise<void>;
  /** Called whenever a transaction has ended for good. */
  ended: () => void;
  primary?: boolean;
  disabled?: boolean;
  children: Children;
}) {
  const attempts = useAttempts(props.subject);
  useOnChange(attempts.filter(isOver).length, props.ended);
  const lastSuccess = attempts.findLastIndex(({ info }) => info?.final && !info.failure);
  const disabled = props.disabled || attempts.some(isMoving);
  return (
    <>
      <Act primary={props.primary} work={props.sign} disabled={disabled}>
        {props.children}
      </Act>
      <Standing attempts={attempts.slice(lastSuccess + 1)} done="done" />
    </>
  );
}
