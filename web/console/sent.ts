// What this browser has signed, and what became of it.
//
// Each transaction is noted before it is sent, so a reload, another tab or a change of page loses
// sight of none. The notes hold nothing secret: all of it is on the chain for anyone to read.
//
// A node that was restored from a backup may have lost what was final. So an outcome from an earlier
// visit is asked for again, and the note counts only once the node has deleted that block, and no restart
// may have lost it.

import {
  type Action,
  type Address,
  type Amount,
  type Hex,
  messageOf,
  OutcomeUnknown,
  Signer,
  type SigningKey,
  type Transaction,
  type TransactionInfo,
  transactionId,
} from "../client/index.ts";
import { isFrozen, signingKeyOf } from "./actors.ts";
import { COOPERATIVE } from "./format.ts";
import { moveOn } from "./member/membership.ts";
import { LIVE, node, sender, unlessForgotten, useChain, useLoad } from "./node.ts";
import { keep, onStorageChange, recall, useWatched, Watched } from "./storage.ts";

const SENT = "marrowgate.sent";
const MAX_NOTES = 50;

interface Note {
  /** What it is about, such as one member's vote in one ballot. It begins with the chain's id. */
  subject: string;
  id: Hex;
  from?: Address;
  nonce?: string;
  /** If it must happen at most once: the name from which its nonce follows, and its page. */
  name?: string[];
  link?: string;
  /** The chain's time when it was signed. */
  time?: number;
  /** What a cash-out or a payment moves. */
  amount?: Amount;
  /** The indexes of a vote's choices. Earlier releases stored a single one. */
  choice?: number | number[];
  /** A secret vote has this in place of its choice, which is never stored. */
  tracker?: Hex;
  /** Its final status, which a node that deletes old blocks would forget. */
  ended?: TransactionInfo;
  /** The timeline of that status. */
  timeline?: string | null;
  /** Why no node took it. */
  refusal?: string;
}

export interface Attempt extends Note {
  /** Null if the node does not know it, and undefined until the node has been asked. */
  info?: TransactionInfo | null;
  /** This tab is still seeing it into a block. */
  sending: boolean;
  /** The node cannot be asked, and has never said that it has it. */
  unheard: boolean;
}

export const isOver = ({ refusal, info }: Attempt) => refusal !== undefined || info?.final === true;
/** One that no node is known to have, and that this tab no longer sends, may have been lost. */
export const isMoving = (it: Attempt) =>
  !isOver(it) && (it.sending || (it.info !== null && !it.unheard));
export const isInDoubt = (it: Attempt) => !isOver(it) && (it.info === null || it.unheard);
/** Why it has failed or was refused. */
export const troubleOf = (it?: Attempt) => it?.refusal ?? it?.info?.failure?.message;

function parse(text: string): Note[] {
  const notes: Note[] = JSON.parse(text);
  return notes.filter(({ subject, id }) => typeof subject === "string" && /^[\da-f]{64}$/.test(id));
}

const notes = new Watched(recall(SENT, parse) ?? []);
const sending = new Watched<Hex[]>([]);
/** The transactions that the node has called final since this page was loaded, and on which timeline. */
const seenFinal = new Map<Hex, string | null>();
const isSeenFinal = (id: Hex) => seenFinal.get(id) === node.timeline;
let storable = true;

const latest = () => (storable ? recall(SENT, parse) : null) ?? notes.value;

onStorageChange(() => {
  notes.value = latest();
});

function rewrite(change: (notes: Note[]) => Note[]): void {
  notes.value = change(latest()).slice(-MAX_NOTES);
  storable = keep(SENT, JSON.stringify(notes.value));
}

function amend(id: Hex, fields: Partial<Note>): void {
  rewrite((all) => all.map((note) => (note.id === id ? { ...note, ...fields } : note)));
}

function noteEnd(ended: TransactionInfo): void {
  seenFinal.set(ended.id, node.timeline);
  amend(ended.id, { ended, timeline: node.timeline });
}

/** The same bytes may have been sent before, and a refusal says nothing of that earlier copy. */
function noteRefusal(id: Hex, refusal: string): void {
  rewrite((all) => {
    const refused = all.findLast((note) => note.id === id && !note.refusal);
    return all.map((note) => (note === refused ? { ...note, refusal } : note));
  });
}

/** Called once it is final, whichever page the tab shows by then. */
type OnEnd = (ended: TransactionInfo) => void;

/**
 * Signs with the given key, the open one or the member's, and begins to send. Everything that the
 * member sends goes this way. It throws only if nothing was signed.
 */
export async function signAndSend(
  from: Address,
  action: Action,
  about: Pick<Note, "subject" | "choice" | "tracker" | "name" | "link" | "time" | "amount">,
  given: { key?: SigningKey; nonce?: number; maxPrice?: Amount; onEnd?: OnEnd } = {},
): Promise<void> {
  const chain = await node.chainId();
  // A node's denial would leave the outcome in doubt.
  if (action.type !== "keys" && (await isFrozen(from)))
    throw new Error("nothing was sent, because your account was frozen when you pressed");
  const key = given.key ?? (await signingKeyOf(from));
  if (!key) throw new Error("the key is no longer open");
  const transaction = await node.sign(
    new Signer(chain, key, given.nonce).forAccount(from).limitPrice(given.maxPrice),
    action,
  );
  const id = transactionId(transaction);
  sending.value = [...sending.value, id];
  rewrite((all) => [...all, { ...about, id, from, nonce: String(transaction.nonce) }]);
  // At a gateway the member is moved when they sign in, and they manage their keys undisturbed.
  const mayMove = !COOPERATIVE && action.type !== "keys" && !given.onEnd;
  deliver(id, transaction, given.onEnd).then(() => mayMove && isSeenFinal(id) && moveOn(key));
}

async function deliver(id: Hex, transaction: Transaction, onEnd?: OnEnd): Promise<void> {
  const held = new AbortController();
  const onProgress = ({ status }: TransactionInfo) =>
    !onEnd && (status === "waiting" || status === "running") && held.abort();
  try {
    const ended = await sender.send(transaction, { onProgress, signal: held.signal });
    noteEnd(ended);
    onEnd?.(ended);
  } catch (error) {
    if (!(error instanceof OutcomeUnknown)) noteRefusal(id, messageOf(error));
  }
  // Until the page has asked again, it may still hold "unknown" from before the node took it.
  setTimeout(() => {
    sending.value = sending.value.filter((other) => other !== id);
  }, 2 * LIVE());
}

/** Another device may have used a name's nonce, and then a copy that was lost can never take effect. */
async function noteIfOvertaken(id: Hex): Promise<void> {
  const { name, from, nonce } = latest().find((note) => note.id === id) ?? {};
  if (!name || !from || !nonce) return;
  const user = await unlessForgotten(node.transactionByNonce(from, nonce));
  if (user !== "forgotten" && user?.final && user.id !== id)
    amend(id, { refusal: "another transaction has taken its place" });
}

async function follow(id: Hex): Promise<[Hex, TransactionInfo | null]> {
  const info = await node.transaction(id);
  const isNoted = latest().some((note) => note.id === id && note.ended);
  if (info?.final) noteEnd(info);
  else if (isNoted && !isSeenFinal(id)) amend(id, { ended: undefined });
  if (!info) await noteIfOvertaken(id);
  return [id, info];
}

/** All that was signed here about `subject`, or all that begin with it, oldest first. */
export function useAttempts(subject: string, isPrefix = false): Attempt[] {
  const [own, busy] = [
    useWatched(notes).filter((it) =>
      isPrefix ? it.subject.startsWith(subject) : it.subject === subject,
    ),
    useWatched(sending),
  ];
  const { status, terms } = useChain();
  const mayBeLost = ({ ended_height }: TransactionInfo) =>
    terms.changes.some((it) => it.declares_loss && (it.first_height ?? 0) <= (ended_height ?? 0));
  const isSettled = ({ id, ended, timeline }: Note) =>
    ended !== undefined &&
    (isSeenFinal(id) ||
      ((ended.ended_height ?? 0) < status.first_height &&
        (timeline === status.timeline || !mayBeLost(ended))));
  const open = own.filter((note) => !isSettled(note) && !note.refusal).map(({ id }) => id);
  const { value: infos, error } = useLoad(
    async () => new Map(await Promise.all(open.map(follow))),
    open,
    ({ size }) => (size ? LIVE() : null),
  );
  const hasEnded = (id: Hex) => ["succeeded", "failed"].includes(infos?.get(id)?.status ?? "");
  // Nothing true can be said of an outcome that is still being asked for again.
  const known = own.filter((note) => !note.ended || isSettled(note));
  return known.map((note) => ({
    ...note,
    info: note.ended ?? infos?.get(note.id),
    sending: open.includes(note.id) && busy.includes(note.id) && !hasEnded(note.id),
    unheard: open.includes(note.id) && error !== undefined && !infos?.get(note.id),
  }));
}
