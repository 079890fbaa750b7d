// One transaction: what it asks for, and what became of it.

import type { Method, SignedTransaction, TransactionInfo } from "../../client/index.ts";
import { count, duration, moment } from "../format.ts";
import { confirmed, LIVE, node, useLoad } from "../node.ts";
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
  Text,
  type Tone,
  TransactionLink,
} from "../parts/basics.tsx";
import { Cancel } from "../parts/cancel.tsx";
import { Progress } from "../parts/progress.tsx";
import { Paged } from "../parts/table.tsx";
import { Value } from "../parts/value.tsx";

const TONES: Record<TransactionInfo["status"], Tone> = {
  pending: "plain",
  waiting: "warn",
  running: "plain",
  succeeded: "good",
  failed: "bad",
};

function Standing({ info: { status, waiting, progress, failure } }: { info: TransactionInfo }) {
  if (status === "pending")
    return <Notice tone="plain">This node has it on disk, and no block holds it yet.</Notice>;
  if (waiting) {
    return (
      <Notice tone="warn">
        <strong>
          Number {count(waiting.place)} in line, for about {duration(waiting.estimate_ms)}.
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
      <Notice tone="bad">
        <strong>It had no effect but its fee:</strong> <Text>{failure.message}</Text>
      </Notice>
    )
  );
}

function Request({
  transaction: { action, expires },
  args,
  method,
}: SignedTransaction & { method?: Method }) {
  return (
    <>
      {action.type === "transfer" && (
        <>
          <Fact name="Transfers">
            <Coins amount={action.amount} />
          </Fact>
          <Fact name="To">
            <AccountLink address={action.to} whole />
          </Fact>
        </>
      )}
      {action.type === "deploy" && (
        <Fact name="Deploys">a module of {count(action.code.length / 2)} bytes</Fact>
      )}
      {action.type === "cancel" && <Fact name="Cancels">nonce {action.nonce}</Fact>}
      {action.type === "call" && (
        <>
          <Fact name="Calls">
            <strong>
              <Text>{action.method}</Text>
            </strong>
          </Fact>
          {action.input && (
            <Fact name="Arguments">
              <Value type={method && { struct: method.inputs }} value={args} bytes={action.input} />
            </Fact>
          )}
          {action.value !== "0" && (
            <Fact name="Attached">
              <Coins amount={action.value} />
            </Fact>
          )}
          <Fact name="Prepaid">
            {count(action.max_units)} units
            {action.tip !== "0" && (
              <>
                , with a tip of <Coins amount={action.tip} /> each
              </>
            )}
          </Fact>
        </>
      )}
      {expires !== null && <Fact name="Expires">{moment(expires)}</Fact>}
    </>
  );
}

function Details({ info }: { info: TransactionInfo }) {
  const signed = useLoad(() => node.signedTransaction(info.id), [info.id]);
  const contract = useLoad(
    async () => (info.contract ? confirmed.contract(info.contract) : null),
    [info.contract],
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
      <Standing info={info} />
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
          {signed.value && <Request {...signed.value} method={method} />}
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
          {info.refund !== "0" && (
            <Fact name="Refund">
              <Coins amount={info.refund} />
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
      <Cancel info={info} />
    </>
  );
}

export function TransactionPage({ id }: { id: string }) {
  const info = useLoad(
    () => node.transaction(id),
    [id],
    (info) => (info?.final ? null : LIVE()),
  );
  const unknown = (
    <Notice tone="warn">
      <strong>This node does not know it.</strong> That does not mean that it failed: another node
      may hold it, or it may be older than this node's history.
    </Notice>
  );
  return (
    <>
      <Heading title="Transaction" id={id}>
        {info.value && <Badge tone={TONES[info.value.status]}>{info.value.status}</Badge>}
        {typeof info.value?.ended_height === "number" && <Finality final={info.value.final} />}
      </Heading>
      <Loaded from={info}>{(info) => (info ? <Details info={info} /> : unknown)}</Loaded>
    </>
  );
}
