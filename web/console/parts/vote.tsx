// Casting a vote: choose, see the fee, sign here, and follow it until it is final.
//
// Three things are kept apart, and each names its choice: what is selected, what was signed, and
// what the ballot has counted. In a secret ballot only the first has one, and the others a tracker.

import { useEffect, useState } from "preact/hooks";
import {
  type Address,
  type DetailedBallot,
  type Hex,
  highestUnitPrice,
  MAX_REPLACED,
  type Marks,
  maxFee,
  maxPrice,
  memberNumber,
  messageOf,
  type SealedVote,
  type Standing,
  type Treasury,
} from "../../client/index.ts";
import { useKey } from "../device.ts";
import { count, READERS, share } from "../format.ts";
import { signsByPasskey } from "../member/membership.ts";
import { confirmed, node, SLOW, useChain, useLoad } from "../node.ts";
import { type Attempt, isOver, signAndSend, useAttempts } from "../sent.ts";
import { AccountLink, Loaded, Notice, Text, TransactionLink } from "./basics.tsx";
import { Choice, Choices } from "./choices.tsx";
import { Deliberate } from "./deliberate.tsx";
import { Fee } from "./fee.tsx";
import { WhoseKey } from "./member.tsx";
import { Place } from "./progress.tsx";
import { FindInRecord, Spoiled, Tracker, useSealed } from "./secret.tsx";

const UNKNOWN =
  "It is unknown whether this key has a vote here, because 0.1.0 recorded too little. If you had another id or address when the ballot opened, ask your treasurer to link it to you.";
const MAY_BE_WAITING =
  "No vote of yours has been counted yet. If you voted from another device, that vote may be among those that wait in line.";
const CHANGE_MAY_BE_WAITING =
  "If you have voted again from another device, that vote may be among those that wait in line.";

interface Props {
  treasury: Treasury;
  ballot: DetailedBallot;
  voter: Address;
  open: boolean;
}

/** A vote's marks, or a secret one's tracker. */
type Voted = Marks | Hex;

const isSame = (one: Voted | null, other: Voted | null) => `${one}` === `${other}`;
const marksOf = (attempt?: Attempt): Voted | null =>
  attempt?.tracker ?? (attempt?.choice === undefined ? null : [attempt.choice].flat());

/** What follows "Your vote". */
function Which({ ballot, vote }: { ballot: DetailedBallot; vote: Voted | null }) {
  return typeof vote === "string" ? (
    <>
      with the tracker <Tracker>{vote}</Tracker>
    </>
  ) : (
    <>
      for <Choice ballot={ballot} marks={vote} />
    </>
  );
}

const failure = ({ refusal, info }: Attempt) => refusal ?? info?.failure?.message;

/**
 * Without the votes that no node is known to have and that can no longer count. One that turns up
 * replaces no later vote, and none changes a tally.
 */
function withoutLost(attempts: Attempt[], ballot: DetailedBallot): Attempt[] {
  const lastGood = attempts.findLastIndex((it) => it.info?.final && failure(it) === undefined);
  const isMoot = (index: number) => index < lastGood || ballot.tally !== null;
  return attempts.filter((it, index) => it.info || isOver(it) || !isMoot(index));
}

function Outcome({
  ballot,
  attempt,
  open,
}: {
  ballot: DetailedBallot;
  attempt: Attempt;
  open: boolean;
}) {
  const { id, info, sending, unheard } = attempt;
  const choice = marksOf(attempt);
  const [link, trouble] = [<TransactionLink key={id} id={id} />, failure(attempt)];
  const yours = (
    <>
      Your vote <Which ballot={ballot} vote={choice} />
    </>
  );
  if (trouble !== undefined) {
    return (
      <Notice tone="bad">
        {yours} does not count: <Text>{trouble}</Text>. {info && link}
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
  if (info?.waiting) {
    return (
      <Notice tone="warn">
        {yours} is waiting: {link}. <Place waiting={info.waiting} /> You can close this page, or
        follow the link to cancel it.
      </Notice>
    );
  }
  if (unheard) {
    return (
      <Notice tone="bad">
        {yours} may or may not have arrived, as the node cannot be reached: {link}.{" "}
        {sending ? "Still trying…" : open && "Vote again once it answers."}
      </Notice>
    );
  }
  if (info === null && !sending) {
    return (
      <Notice tone="warn">
        {yours} is unknown to this node, and may or may not count. Look up {link} later
        {open && ", or vote again"}.
      </Notice>
    );
  }
  return (
    <Notice tone="plain">
      {yours} is on its way: {link}. It is not final yet…
    </Notice>
  );
}

interface CastProps extends Props {
  subject: string;
  sending: boolean;
  /** The nonces of the latest votes that this browser has signed, which no node may show yet. */
  signed: string[];
  /** The choice that was last signed or counted. */
  cast: Voted | null;
  /** The member's address in the ballot's roll. */
  row: Address;
  /** Told why nothing was signed. This form goes at the deadline, and the reason must stay. */
  onTrouble: (reason: string | null) => void;
}

interface Selection {
  choice: Marks | null;
  turn: number;
  spoiled?: SealedVote;
}

function Cast(props: CastProps) {
  const { treasury, ballot, voter, row, subject, sending, signed, cast, onTrouble } = props;
  const [signing, setSigning] = useState(false);
  const busy = sending || signing;
  // Each selection is sealed anew, so a vote that was spoiled is never the one that is signed.
  const [{ choice, turn, spoiled }, select] = useState<Selection>({ choice: null, turn: 0 });
  const setChoice = (choice: Marks | null, spoiled?: SealedVote) =>
    select(({ turn }) => ({ choice, turn: turn + 1, spoiled }));
  const { value: sealed, error: unsealed } = useSealed(ballot, row, choice, turn);
  const { terms, moving } = useChain();
  const isMember = memberNumber(voter) !== null;
  // The vote is made ready before the press, which then needs no answer from the node. So it names
  // no vote that was cast after the press.
  const quote = useLoad(
    async () => {
      if (choice === null || (ballot.secret && !sealed)) return null;
      const [seen, { balance }, { sponsorship }] = await Promise.all([
        treasury.seenVotes(voter, ballot.id),
        confirmed.account(voter),
        isMember ? confirmed.accountKeys(voter) : { sponsorship: "0" },
      ]);
      const nonces = [...new Set([...signed, ...seen.map(({ nonce }) => nonce)])];
      const replaces = nonces.slice(0, MAX_REPLACED);
      return {
        ...(await (sealed
          ? treasury.prepareSecretVote(voter, ballot.id, sealed.vote, replaces)
          : treasury.prepareVote(voter, ballot.id, choice, replaces))),
        balance,
        sponsorship,
      };
    },
    [JSON.stringify(choice), sealed?.tracker, ...signed],
    SLOW,
  );
  const limit = maxPrice(terms);
  const form = [isMember, !!limit, signsByPasskey(voter)] as const;
  const fee = quote.value && maxFee(quote.value.action, highestUnitPrice(terms), ...form);
  // A rise that has yet to come must keep nobody from voting.
  const due = quote.value && BigInt(maxFee(quote.value.action, terms.params.unit_price, ...form));
  const isSponsored = quote.value && fee && BigInt(quote.value.sponsorship) >= BigInt(fee);
  const affordable =
    quote.value &&
    [quote.value.sponsorship, quote.value.balance].some((it) => BigInt(it) >= (due ?? 0n));
  const send = async () => {
    if (!quote.value || choice === null) return;
    onTrouble(null);
    setSigning(true);
    try {
      const about = sealed ? { subject, tracker: sealed.tracker } : { subject, choice };
      await signAndSend(voter, quote.value.action, about, { maxPrice: limit });
      setChoice(null);
    } catch (error) {
      onTrouble(messageOf(error));
    }
    setSigning(false);
  };
  return (
    <div class="stack">
      <Choices ballot={ballot} marks={choice} mark={setChoice} disabled={busy} />
      <div class="actions">
        <Deliberate primary press={send} disabled={!affordable || busy || !moving}>
          {cast === null ? "Sign and vote" : "Sign and change vote"}
        </Deliberate>
        {fee && <Fee amount={fee} isSponsored={!!isSponsored} />}
      </div>
      <p class="soft">
        {ballot.secret
          ? "Your vote is encrypted on this device. Others can see that you voted, but not how."
          : `How you vote can be seen by ${READERS}, under your member id.`}
      </p>
      {sealed && !signing && (
        <>
          <p>
            Its tracker is <Tracker>{sealed.tracker}</Tracker>.
          </p>
          <p class="soft">
            To test this device, spoil the vote in place of signing it. That shows its choice to
            whoever sees the code, so test with any choice.
          </p>
          <div class="actions">
            <button type="button" onClick={() => setChoice(null, sealed)}>
              Spoil and check it
            </button>
          </div>
        </>
      )}
      {spoiled && <Spoiled treasury={treasury} ballot={ballot} vote={spoiled} />}
      {signing && choice !== null && (
        <Notice tone="plain">
          Signing your vote for <Choice ballot={ballot} marks={choice} />…
        </Notice>
      )}
      {!signing && choice !== null && !isSame(choice, cast) && (
        <Notice tone="warn">
          You have selected <Choice ballot={ballot} marks={choice} />, and have not signed it.
        </Notice>
      )}
      {(unsealed ?? quote.error) && (
        <Notice tone="bad">
          <Text>{unsealed ?? quote.error ?? ""}</Text>
        </Notice>
      )}
      {affordable === false && (
        <Notice tone="warn">
          This key has too little for the fee. Ask your treasurer for a grant.
        </Notice>
      )}
    </div>
  );
}

function Weight({ ballot, member }: { ballot: DetailedBallot; member: Standing["member"] }) {
  const part = share(BigInt(member.shares), BigInt(ballot.total_shares));
  return (
    <>
      You are member{" "}
      <strong>
        <Text>{member.id}</Text>
      </strong>
      {ballot.rules.by_shares ? (
        <>
          , with a weight of <strong>{count(member.shares)}</strong> ({part} of all shares).
        </>
      ) : (
        ", and your vote counts as much as any other."
      )}
    </>
  );
}

export function Vote(props: Props) {
  const { treasury, ballot, voter, open } = props;
  const subject = `${useChain().status.chain} vote ${treasury.address} ${voter} ${ballot.id}`;
  const attempts = withoutLost(useAttempts(subject), ballot);
  const [trouble, setTrouble] = useState<string | null>(null);
  const ended = attempts.filter(isOver).length;
  const load = async () => {
    // The line comes first, so that a vote which leaves it meanwhile is seen in one of the two.
    const waiting = (await node.contract(treasury.ballotBox.info.address))?.info.waiting ?? 0;
    const who = { Address: voter };
    const voted = (level?: "confirmed"): Promise<Voted | null> =>
      treasury[ballot.secret ? "tracker" : "marks"](ballot.id, who, level);
    const final = (await treasury.ballot(ballot.id)) && (await voted());
    // Read last, so that it is no older than the final one.
    const [standing, latest] = await Promise.all([
      treasury.standing(ballot.id, who, "confirmed"),
      voted("confirmed"),
    ]);
    const isUnknown = !standing && (await treasury.standingIsUnknown(ballot.id, who, "confirmed"));
    const isRetired = !standing && (await treasury.isRetired(voter));
    return { ended, waiting, final, latest, standing, isUnknown, isRetired };
  };
  const { reload, ...loaded } = useLoad(load, [voter], SLOW);
  useEffect(reload, [ended]);
  const counted = loaded.value?.final ?? null;
  const latest = loaded.value?.latest ?? null;
  const last = attempts.at(-1);
  // Neither is it news that a vote was replaced from elsewhere, nor that one failed whose choice stands.
  const isNews = (it: Attempt) => (failure(it) === undefined) === isSame(marksOf(it), counted);
  const shown = attempts.filter((it) => !isOver(it) || (it === last && isNews(it)));
  const settled = attempts.every(isOver) && loaded.value?.ended === ended;
  const cast = marksOf(attempts.findLast((it) => !isOver(it))) ?? latest;
  const member = ({ member }: Standing) => (
    <>
      <p>
        <Weight ballot={ballot} member={member} />{" "}
        {counted !== null ? (
          <>
            You voted{" "}
            {typeof counted === "string" ? (
              <Which ballot={ballot} vote={counted} />
            ) : (
              <Choice ballot={ballot} marks={counted} />
            )}
            . {settled && !ballot.tally && !!loaded.value?.waiting && CHANGE_MAY_BE_WAITING}
          </>
        ) : (
          settled &&
          latest === null &&
          (loaded.value?.waiting ? MAY_BE_WAITING : "You have not voted.")
        )}{" "}
        {settled && latest !== null && !isSame(latest, counted) && (
          <>
            Your vote <Which ballot={ballot} vote={latest} /> is not final yet.
          </>
        )}
      </p>
      {typeof counted === "string" && ballot.closed && <FindInRecord tracker={counted} />}
      {open && (
        <Cast
          {...props}
          row={member.address}
          subject={subject}
          sending={attempts.some((it) => it.sending)}
          signed={attempts.flatMap(({ nonce }) => nonce ?? []).slice(-3)}
          onTrouble={setTrouble}
          cast={cast}
        />
      )}
    </>
  );
  const held = useKey();
  const stranger = loaded.value?.isUnknown ? (
    <Notice tone="warn">{UNKNOWN}</Notice>
  ) : held?.address === voter && !loaded.value?.isRetired ? (
    <>
      <Notice tone="warn">
        No voter has the address <AccountLink address={voter} />. Only those who were members on the
        ballot's record date vote.
      </Notice>
      <WhoseKey treasury={treasury} ballot={ballot.id} held={held} />
    </>
  ) : (
    <Notice tone="warn">
      The key <AccountLink address={voter} /> has no vote here. Only those who were members on the
      ballot's record date vote, and a key that has been replaced does not.{" "}
      {loaded.value?.isRetired && (
        <strong>This one has been replaced by a new one, so use that.</strong>
      )}
    </Notice>
  );
  return (
    <>
      <Loaded from={loaded}>{({ standing }) => (standing ? member(standing) : stranger)}</Loaded>
      {trouble && (
        <Notice tone="bad">
          Your vote was not signed: <Text>{trouble}</Text>
        </Notice>
      )}
      {shown.map((attempt) => (
        <Outcome key={attempt.id} ballot={ballot} attempt={attempt} open={open} />
      ))}
    </>
  );
}
