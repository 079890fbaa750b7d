// Casting a vote: choose, see the fee, sign here, and follow it until it is final.
//
// Three things are kept apart, and each names its choice: what is selected, what was signed, and
// what the ballot has counted.

import { useEffect, useState } from "preact/hooks";
import {
  type Address,
  type DetailedBallot,
  highestUnitPrice,
  MAX_REPLACED,
  type Marks,
  maxFee,
  maxPrice,
  memberNumber,
  messageOf,
  type Standing,
  type Treasury,
} from "../../client/index.ts";
import { useKey } from "../device.ts";
import { count, share } from "../format.ts";
import { confirmed, node, SLOW, useChain, useLoad } from "../node.ts";
import { type Attempt, isOver, signAndSend, useAttempts } from "../sent.ts";
import { AccountLink, Loaded, Notice, Text, TransactionLink } from "./basics.tsx";
import { Choice, Choices, isSame } from "./choices.tsx";
import { Deliberate } from "./deliberate.tsx";
import { Fee } from "./fee.tsx";
import { WhoseKey } from "./member.tsx";
import { Place } from "./progress.tsx";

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

const marksOf = (attempt?: Attempt) =>
  attempt?.choice === undefined ? null : [attempt.choice].flat();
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
      Your vote for <Choice ballot={ballot} marks={choice} />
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
  cast: Marks | null;
  /** Told why nothing was signed. This form goes at the deadline, and the reason must stay. */
  onTrouble: (reason: string | null) => void;
}

function Cast({ treasury, ballot, voter, subject, sending, signed, cast, onTrouble }: CastProps) {
  const [signing, setSigning] = useState(false);
  const busy = sending || signing;
  const [choice, setChoice] = useState<Marks | null>(null);
  const { terms, moving } = useChain();
  const isMember = memberNumber(voter) !== null;
  // The vote is made ready before the press, which then needs no answer from the node. So it names
  // no vote that was cast after the press.
  const quote = useLoad(
    async () => {
      if (choice === null) return null;
      const [seen, { balance }, { sponsorship }] = await Promise.all([
        treasury.seenVotes(voter, ballot.id),
        confirmed.account(voter),
        isMember ? confirmed.accountKeys(voter) : { sponsorship: "0" },
      ]);
      const nonces = [...new Set([...signed, ...seen.map(({ nonce }) => nonce)])];
      const replaces = nonces.slice(0, MAX_REPLACED);
      return {
        ...(await treasury.prepareVote(voter, ballot.id, choice, replaces)),
        balance,
        sponsorship,
      };
    },
    [JSON.stringify(choice), ...signed],
    SLOW,
  );
  const limit = maxPrice(terms);
  const fee = quote.value && maxFee(quote.value.action, highestUnitPrice(terms), isMember, !!limit);
  // A rise that has yet to come must keep nobody from voting.
  const due =
    quote.value && BigInt(maxFee(quote.value.action, terms.params.unit_price, isMember, !!limit));
  const isSponsored = quote.value && fee && BigInt(quote.value.sponsorship) >= BigInt(fee);
  const affordable =
    quote.value &&
    [quote.value.sponsorship, quote.value.balance].some((it) => BigInt(it) >= (due ?? 0n));
  const send = async () => {
    if (!quote.value || choice === null) return;
    onTrouble(null);
    setSigning(true);
    try {
      await signAndSend(voter, quote.value.action, { subject, choice }, { maxPrice: limit });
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
      <p class="soft">Anyone can see how you vote, under your member id.</p>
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
      {quote.error && (
        <Notice tone="bad">
          <Text>{quote.error}</Text>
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
    const final = (await treasury.ballot(ballot.id)) && (await treasury.marks(ballot.id, who));
    // Read last, so that it is no older than the final one.
    const [standing, latest] = await Promise.all([
      treasury.standing(ballot.id, who, "confirmed"),
      treasury.marks(ballot.id, who, "confirmed"),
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
            You voted <Choice ballot={ballot} marks={counted} />.{" "}
            {settled && !ballot.tally && !!loaded.value?.waiting && CHANGE_MAY_BE_WAITING}
          </>
        ) : (
          settled &&
          latest === null &&
          (loaded.value?.waiting ? MAY_BE_WAITING : "You have not voted.")
        )}{" "}
        {settled && latest !== null && !isSame(latest, counted) && (
          <>
            Your vote for <Choice ballot={ballot} marks={latest} /> is not final yet.
          </>
        )}
      </p>
      {open && (
        <Cast
          {...props}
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
        No voter has the address <AccountLink address={voter} />. Only those who were members when
        the ballot was proposed vote.
      </Notice>
      <WhoseKey treasury={treasury} ballot={ballot.id} held={held} />
    </>
  ) : (
    <Notice tone="warn">
      The key <AccountLink address={voter} /> has no vote here. Only those who were members when the
      ballot was proposed vote, and a key that has been replaced does not.{" "}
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
