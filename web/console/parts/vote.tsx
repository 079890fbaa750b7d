// Casting a vote: choose, see the fee, sign here, and follow the transaction until it is final.

import { useEffect, useState } from "preact/hooks";
import {
  type Ballot,
  type Key,
  maxFee,
  messageOf,
  OutcomeUnknown,
  type Standing,
  type Transaction,
  type TransactionInfo,
  type Treasury,
  transactionId,
} from "../../client/index.ts";
import { count, duration, percent } from "../format.ts";
import { confirmed, SLOW, sender, useChain, useLoad } from "../node.ts";
import { AccountLink, Coins, Loaded, Notice, Text, TransactionLink } from "./basics.tsx";

interface Props {
  treasury: Treasury;
  ballot: Ballot;
  voter: Key;
  open: boolean;
}

interface Sending {
  transaction: Transaction;
  info?: TransactionInfo;
  error?: unknown;
}

function Outcome({ transaction, info, error }: Sending) {
  const link = <TransactionLink id={transactionId(transaction)} />;
  if (error instanceof OutcomeUnknown) {
    return (
      <Notice tone="warn">
        The node stopped answering, and your vote may or may not count. Look up {link} later, or
        vote again.
      </Notice>
    );
  }
  if (error)
    return (
      <Notice tone="bad">
        The node refused your vote: <Text>{messageOf(error)}</Text>
      </Notice>
    );
  if (info?.failure)
    return (
      <Notice tone="bad">
        Your vote {link} failed: <Text>{info.failure.message}</Text>
      </Notice>
    );
  if (info?.final) return <Notice tone="good">Your vote is final: {link}</Notice>;
  if (info?.waiting) {
    const { place, estimate_ms } = info.waiting;
    return (
      <Notice tone="warn">
        Your vote {link} is number {count(place)} in line, for about {duration(estimate_ms)}. You
        can close this page, or follow the link to cancel it.
      </Notice>
    );
  }
  return <Notice tone="plain">Sending {link}. It is not final yet…</Notice>;
}

function Cast({
  treasury,
  ballot,
  voter,
  standing,
  onFinal,
}: Props & { standing: Standing; onFinal: () => void }) {
  const [choice, setChoice] = useState<number | null>(null);
  const [sending, setSending] = useState<Sending | null>(null);
  const [leaving] = useState(() => new AbortController());
  useEffect(() => () => leaving.abort(), [leaving]);
  const quote = useLoad(
    async () => {
      if (choice === null) return null;
      const call = await treasury.prepareVote(voter.address, ballot.id, choice);
      const { balance } = await confirmed.account(voter.address);
      return { ...call, balance, signer: await sender.signer(voter) };
    },
    [choice],
    SLOW,
  );
  const { unit_price } = useChain().genesis.params;
  const fee = quote.value && maxFee(quote.value.action, unit_price);
  const affordable = quote.value && fee && BigInt(quote.value.balance) >= BigInt(fee);
  const busy = sending !== null && !sending.error && !sending.info?.final;
  const send = async (event: Event) => {
    event.preventDefault();
    if (!quote.value || busy) return;
    const transaction = quote.value.signer.sign(quote.value.action);
    const onProgress = (info?: TransactionInfo) => setSending({ transaction, info });
    onProgress();
    try {
      onProgress(await sender.send(transaction, { onProgress, signal: leaving.signal }));
      setChoice(null);
      onFinal();
    } catch (error) {
      setSending({ transaction, error });
    }
  };
  return (
    <form class="stack" onSubmit={send}>
      <fieldset disabled={busy} aria-label="Choices">
        {ballot.question.choices.map((text, index) => (
          <label class="choice" key={text}>
            <input
              type="radio"
              name="choice"
              checked={choice === index}
              onChange={() => setChoice(index)}
            />
            <Text>{text}</Text>
          </label>
        ))}
      </fieldset>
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
      <div class="actions">
        <button class="primary" type="submit" disabled={!affordable || busy}>
          {standing.choice === null ? "Sign and vote" : "Sign and change vote"}
        </button>
        {fee && (
          <span class="soft">
            Fee: at most <Coins amount={fee} />
          </span>
        )}
      </div>
      {sending && <Outcome {...sending} />}
    </form>
  );
}

export function Vote(props: Props) {
  const { treasury, ballot, voter, open } = props;
  const read = () => treasury.standing(ballot.id, { Address: voter.address });
  const { reload, ...standing } = useLoad(read, [voter.address], SLOW);
  const member = (standing: Standing) => {
    const { id, shares } = standing.member;
    const chosen = standing.choice === null ? undefined : ballot.question.choices[standing.choice];
    return (
      <>
        <p>
          You are member{" "}
          <strong>
            <Text>{id}</Text>
          </strong>
          , with a weight of <strong>{count(shares)}</strong> (
          {percent(BigInt(shares), BigInt(ballot.total_shares)) || "under 0.1"}% of all shares).{" "}
          {chosen === undefined ? (
            "You have not voted."
          ) : (
            <>
              You voted{" "}
              <strong>
                <Text>{chosen}</Text>
              </strong>
              .
            </>
          )}
        </p>
        {open && <Cast {...props} standing={standing} onFinal={reload} />}
      </>
    );
  };
  const stranger = (
    <Notice tone="warn">
      The key <AccountLink address={voter.address} /> has no vote here. It belongs to nobody who was
      a member when the ballot was opened.
    </Notice>
  );
  return <Loaded from={standing}>{(found) => (found ? member(found) : stranger)}</Loaded>;
}
