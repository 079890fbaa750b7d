// One transaction: what it asks for, and what became of it.

import type { Action, TransactionInfo } from "../../client/index.ts";
import { count } from "../format.ts";
import { confirmed, LIVE, node, SETTLED, useLoad } from "../node.ts";
import {
  AccountLink,
  Badge,
  BlockLink,
  Card,
  Coins,
  Fact,
  Finality,
  Heading,
  Loaded,
  Notice,
  Reason,
  Text,
  type Tone,
  TransactionLink,
} from "../parts/basics.tsx";
import { Cancel, useCancelling } from "../parts/cancel.tsx";
import { PerhapsLost } from "../parts/loss.tsx";
import { Place, Progress } from "../parts/progress.tsx";
import { Request } from "../parts/request.tsx";
import { Paged } from "../parts/table.tsx";
import { Value } from "../parts/value.tsx";

const TONES: Record<TransactionInfo["status"], Tone> = {
  pending: "plain",
  waiting: "warn",
  running: "plain",
  succeeded: "good",
  failed: "bad",
};

/** A call that fails in one of these ways never had its attached money taken. */
const UNPAID = ["expired", "cannot_pay", "amount_overflow", "nonce_used"];

interface Props {
  info: TransactionInfo;
  cancelled: boolean;
}

function Standing({ info: { status, waiting, progress, failure, fee }, cancelled }: Props) {
  if (status === "pending")
    return <Notice tone="plain">This node has it on disk, and no block holds it yet.</Notice>;
  if (waiting) {
    return (
      <Notice tone="warn">
        <strong>
          <Place waiting={waiting} />
        </strong>{" "}
        {waiting.behind ? (
          <>
            The contract is locked by computation <TransactionLink id={waiting.behind} />.
          </>
        ) : (
          <>
            It waits because <Text>{waiting.message}</Text>.
          </>
        )}
      </Notice>
    );
  }
  if (progress) {
    return (
      <Card title="Progress">
        <Progress live={progress} />
        <p class="soft">None of its writes or payments can be seen until its last step.</p>
      </Card>
    );
  }
  return (
    failure && (
      <Notice tone={cancelled ? "plain" : "bad"}>
        <strong>It had no effect{fee !== "0" && " but its fee"}:</strong>{" "}
        <Reason>{failure.message}</Reason>
      </Notice>
    )
  );
}

/** The API's `refund` is only the unused fee. A call that fails returns its attached money too. */
function Returned({
  info: { refund, failure, payer },
  action,
}: {
  info: TransactionInfo;
  action?: Action;
}) {
  const undone = failure && !UNPAID.includes(failure.code);
  const attached = BigInt(undone && action?.type === "call" ? action.value : 0);
  if (attached === 0n || payer) {
    return (
      <>
        {attached > 0n && (
          <Fact name="Returned">
            <Coins amount={attached} />, which was attached
          </Fact>
        )}
        {refund !== "0" && (
          <Fact name={payer ? "Unused fee returned to its payer" : "Unused fee returned"}>
            <Coins amount={refund} />
          </Fact>
        )}
      </>
    );
  }
  return (
    <Fact name="Returned">
      <Coins amount={attached + BigInt(refund)} />: the <Coins amount={attached} bare /> attached,
      and <Coins amount={refund} bare /> of unused fee
    </Fact>
  );
}

function Details({ info, cancelled }: Props) {
  const signed = useLoad(() => node.signedTransaction(info.id), [info.id], SETTLED);
  const contract = useLoad(
    async () => (info.contract ? confirmed.contract(info.contract) : null),
    [info.contract],
    SETTLED,
  ).value;
  const action = signed.value?.transaction.action;
  const method = contract?.methods.find(
    ({ name }) => action?.type === "call" && name === action.method,
  );
  const eventType = (name: string) =>
    contract?.info.interface?.events.find((event) => event.name === name)?.type;
  const { failure, started_height: started, ended_height: ended } = info;
  return (
    <>
      <Standing info={info} cancelled={cancelled} />
      <Card title="Request">
        <dl>
          <Fact name="From">
            <AccountLink address={info.sender} whole />
          </Fact>
          {info.contract && (
            <Fact name="Contract">
              <AccountLink address={info.contract} whole />
            </Fact>
          )}
          {signed.value && (
            <Request {...signed.value} method={method} now={info.waiting ?? info.progress} />
          )}
          {signed.error && (
            <Fact name="Contents">
              <Text>{signed.error}</Text>
            </Fact>
          )}
          <Fact name="Nonce">{info.nonce}</Fact>
        </dl>
      </Card>
      <Card title="Outcome">
        <dl>
          {started !== null && started !== ended && (
            <Fact name="Began in block">
              <BlockLink height={started} />
            </Fact>
          )}
          {ended !== null && (
            <Fact name="Ended in block">
              <BlockLink height={ended} />
            </Fact>
          )}
          <Fact name={ended === null ? "Fee so far" : "Fee"}>
            <Coins amount={info.fee} /> for {count(info.units)} units
          </Fact>
          {info.payer && (
            <Fact name="Fee paid by">
              <AccountLink address={info.payer} whole />
            </Fact>
          )}
          <Returned info={info} action={action} />
          {failure &&
            !UNPAID.includes(failure.code) &&
            action?.type === "call" &&
            action.tokens && (
              <Fact name="Tokens returned">
                <Coins {...action.tokens} />, which was attached
              </Fact>
            )}
          {failure?.winner && (
            <Fact name="Nonce used by">
              <TransactionLink id={failure.winner} whole />
            </Fact>
          )}
          {typeof failure?.step === "number" && (
            <Fact name="Failed in step">{count(failure.step)}</Fact>
          )}
          {!!failure?.stack.length && (
            <Fact name="Stack">
              <pre>
                <Text>{failure.stack.join("\n")}</Text>
              </pre>
            </Fact>
          )}
          {info.output && (
            <Fact name="Result">
              <Value type={method?.output} value={info.result} bytes={info.output} />
            </Fact>
          )}
        </dl>
      </Card>
      {info.events.length > 0 && (
        <Card title="Events" aside={count(info.events.length)}>
          <Paged items={info.events} size={5} empty="None.">
            {(page) =>
              page.map(({ name, value, data }, index) => (
                <div key={index}>
                  <strong>
                    <Text>{name}</Text>
                  </strong>
                  <Value type={eventType(name)} value={value} bytes={data} />
                </div>
              ))
            }
          </Paged>
        </Card>
      )}
    </>
  );
}

export function TransactionPage({ id }: { id: string }) {
  const info = useLoad(
    () => node.transaction(id),
    [id],
    (info) => (info?.final ? null : LIVE()),
  );
  const cancelling = useCancelling(id, info.value);
  const { cancelled } = cancelling;
  const unknown = (
    <Notice tone="warn">
      <strong>This node does not know it.</strong> That does not mean that it failed: another node
      may hold it, or it may be older than this node's history. If this is a block's hash, search
      for the block's height instead.
      <PerhapsLost />
    </Notice>
  );
  return (
    <>
      <Heading title="Transaction" id={id}>
        {cancelled ? (
          <Badge tone="plain">cancelled</Badge>
        ) : (
          info.value && <Badge tone={TONES[info.value.status]}>{info.value.status}</Badge>
        )}
        {typeof info.value?.ended_height === "number" && <Finality final={info.value.final} />}
      </Heading>
      <Loaded from={info}>
        {(info) => (info ? <Details info={info} cancelled={cancelled} /> : !cancelled && unknown)}
      </Loaded>
      <Cancel {...cancelling} info={info.value ?? null} />
    </>
  );
}
