// What must happen at most once, however often it is pressed and on however many devices.
//
// It has a *name*, from which a series of nonces follows. The series moves to its next nonce only when
// one has done nothing for good, so the chain alone says where it stands. Changing how the nonces are
// derived would pay old links again.

import type { ComponentChildren as Children } from "preact";
import { type Address, nonceOf, type TransactionInfo } from "../../client/index.ts";
import {
  LIVE,
  type Loading,
  node,
  unlessForgotten,
  useChain,
  useLoad,
  useOnChange,
} from "../node.ts";
import { Loaded } from "../parts/basics.tsx";
import { type Attempt, isMoving, isOver, useAttempts } from "../sent.ts";
import { Act } from "./parts.tsx";
import { Failed, OnItsWay, Standing } from "./sending.tsx";

export interface Purpose {
  account: Address;
  name: string[];
  /** Whether a transaction that has succeeded with one of the nonces did what was meant. */
  isMeant: (info: TransactionInfo) => boolean | Promise<boolean>;
}

export interface Series {
  /** The first nonce that may still take effect, or has. */
  nonce: number;
  /** What has used it: nothing, a transaction, or one that the node has forgotten. */
  user: TransactionInfo | "forgotten" | null;
  /** The nonces before it. */
  failures: { nonce: number; height: number; why: string }[];
}

export async function seriesOf({ account, name, isMeant }: Purpose): Promise<Series> {
  for (const failures: Series["failures"] = []; ; ) {
    const nonce = nonceOf(JSON.stringify(failures.length ? [...name, failures.length] : name));
    const user = await unlessForgotten(node.transactionByNonce(account, nonce));
    if (user === "forgotten" || !user?.final) return { nonce, user, failures };
    // A cancel uses its target's nonce, and succeeds.
    const isDone = !user.failure && `${user.nonce}` === `${nonce}` && (await isMeant(user));
    if (isDone) return { nonce, user, failures };
    const why = user.failure?.message ?? "it was cancelled";
    failures.push({ nonce, height: user.ended_height ?? 0, why });
  }
}

/** The transaction that has done it for good, if there is one. */
export const doneBy = ({ user }: Series) => (user !== "forgotten" && user?.final ? user : null);

export interface Once<T extends Series = Series> {
  series: Loading<T>;
  /** All that this browser has noted under the subject. */
  attempts: Attempt[];
  /** Those of them that belong to the series. */
  own: Attempt[];
  /** One has ended since the series was read. */
  isBehind: boolean;
}

/** Follows the series of `name`, which `load` reads. If it `isClosed`, nobody will begin another try. */
export function useOnce<T extends Series>(
  subject: string,
  name: string[],
  load: () => Promise<T>,
  isClosed = false,
): Once<T> {
  const [attempts, text] = [useAttempts(subject), JSON.stringify(name)];
  const own = attempts.filter((it) => JSON.stringify(it.name) === text);
  const ended = attempts.filter(isOver).length;
  const { reload, ...series } = useLoad(
    async () => ({ ...(await load()), ended }),
    [subject, text],
    ({ user }) => (user === "forgotten" || (user ? user.final : isClosed) ? null : LIVE()),
  );
  useOnChange(ended, reload);
  return { series, attempts, own, isBehind: series.value?.ended !== ended };
}

/** Where it stands, and the button that sends it. `children` say that it is done, or was sent long ago. */
export function SendOnce<T extends Series>(props: {
  once: Once<T>;
  /** Such as "paid". */
  done: string;
  button: string;
  sign: (nonce: number) => Promise<void>;
  primary?: boolean;
  disabled?: boolean;
  children: (series: T) => Children;
}) {
  const [{ moving }, { series, own, isBehind }, { done }] = [useChain(), props.once, props];
  const found = series.value;
  const present = own.filter(({ nonce }) => !found || nonce === `${found.nonce}`);
  const isOpen = present.some((it) => !isOver(it));
  // That the node cannot be asked must not pass for a failure of what was sent. The banner says it.
  const from = isOpen || found?.user ? { value: found } : series;
  const state = (found: T) => {
    if (found.user === "forgotten" || doneBy(found)) return props.children(found);
    if (found.user) return <OnItsWay />;
    if (isBehind) return <p class="soft">Checking…</p>;
    const failure = found.failures.at(-1);
    return (
      <>
        {failure && present.length === 0 && <Failed done={done}>{failure.why}</Failed>}
        <Standing attempts={present} done={done} />
        {!present.some(isMoving) && (
          <Act
            primary={props.primary}
            work={() => props.sign(found.nonce)}
            disabled={props.disabled || !moving}
          >
            {isOpen ? "Send it again" : props.button}
          </Act>
        )}
      </>
    );
  };
  if (!found && isOpen) return <Standing attempts={present} done={done} />;
  return <Loaded from={from}>{state}</Loaded>;
}
