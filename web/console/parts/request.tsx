// What a transaction asks for, as lines of a `<dl>`.

import type { ComponentChild } from "preact";
import {
  type Action,
  type Amount,
  FIRST_SALT,
  type Json,
  type Method,
  type SignedTransaction,
  type Whole,
} from "../../client/index.ts";
import { count, moment } from "../format.ts";
import { useChain } from "../node.ts";
import { AccountLink, Coins, Fact, Text, TransactionLink } from "./basics.tsx";
import { inWords } from "./changes.tsx";
import { Value } from "./value.tsx";

interface Prepaid {
  max_units: Whole;
  tip: Amount;
}

const KEY_CHANGES = {
  claim: "Claims the account for the key",
  add: "Adds the key",
  drop: "Drops the key",
  keep: "Takes back its request to drop the key",
  end_dispute: "Gives up its side of the dispute",
  object: "Objects to the changes that others have asked for",
  withdraw_objection: "Withdraws the objection to a change",
};

const ORDERS = {
  invite: "approve invitations",
  void_batch: "void a batch of invitations",
  void_invitations: "void some members' invitations",
  replace_keys: "replace an account's keys",
  take_back: "take back money that was never claimed",
  set_allowance: "set the allowance for fees",
  empty_sponsor: "take the sponsor's money",
};

function Units({ max_units, tip }: Prepaid) {
  return (
    <>
      {count(max_units)} units
      {tip !== "0" && (
        <>
          , with a tip of <Coins amount={tip} /> each
        </>
      )}
    </>
  );
}

function Party({ name, address }: { name: string; address: string }) {
  return (
    <Fact name={name}>
      <AccountLink address={address} whole />
    </Fact>
  );
}

function Step({ step }: Extract<Action, { type: "change" }>) {
  const { terms } = useChain();
  if (step.type !== "propose")
    return (
      <Fact name={step.type === "approve" ? "Approves the change" : "Is ready for the change"}>
        <span class="mono">{step.proposal}</span>
      </Fact>
    );
  // Today's parameters may not be those that it changed.
  return (
    <Fact name="Proposes">
      <Text>
        {"params" in step.change
          ? `The parameters ${JSON.stringify(step.change.params)}`
          : inWords(step.change, terms)}
      </Text>
    </Fact>
  );
}

function describe(
  action: Action,
  args: Json,
  method?: Method,
  now?: Prepaid | null,
): ComponentChild {
  switch (action.type) {
    case "change":
      return <Step {...action} />;
    case "transfer":
    case "transfer_token":
      return (
        <>
          <Fact name="Transfers">
            <Coins amount={action.amount} token={"token" in action ? action.token : undefined} />
          </Fact>
          {"token" in action && <Party name="Token" address={action.token} />}
          <Party name="To" address={action.to} />
          {action.memo && (
            <Fact name="Reference">
              <Text>{action.memo}</Text>
            </Fact>
          )}
        </>
      );
    case "keys":
      return (
        <Fact name={KEY_CHANGES[action.change.type]}>
          {"key" in action.change ? <code>{action.change.key}</code> : "of the account's keys"}
        </Fact>
      );
    case "guard":
      return (
        <>
          <Fact name={action.approval === null ? "Revokes the order to" : "Approves the order to"}>
            {ORDERS[action.motion.order.type]}
          </Fact>
          <Party name="For members of" address={action.motion.guardian} />
        </>
      );
    case "deploy":
      return <Fact name="Deploys">a module of {count(action.code.length / 2)} bytes</Fact>;
    case "upgrade":
      return (
        <>
          <Party name="Upgrades" address={action.contract} />
          <Fact name="To">a module of {count(action.code.length / 2)} bytes</Fact>
          <Fact name="Migration">{action.method ? <Text>{action.method}</Text> : "none"}</Fact>
        </>
      );
    case "approve_upgrade":
      return (
        <Party
          name={action.digest ? "Approves an upgrade of" : "Withdraws approval for upgrading"}
          address={action.contract}
        />
      );
    case "call":
      return (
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
          {action.tokens && (
            <Fact name="Attached">
              <Coins {...action.tokens} />
            </Fact>
          )}
          <Fact name={now ? "Prepaid" : "Prepaid when sent"}>
            <Units {...(now ?? action)} />
          </Fact>
        </>
      );
    case "cancel":
      return <Fact name="Cancels">nonce {action.nonce}</Fact>;
    case "top_up":
      return (
        <Fact name="Tops up">
          the call with nonce {action.nonce}, to at least <Units {...action} />
        </Fact>
      );
    case "stop":
      return (
        <>
          <Fact name="Asks to stop">
            <TransactionLink id={action.computation} whole />
          </Fact>
          <Party name="On" address={action.contract} />
          <Fact name="Note">A board stops it only once enough of its members have asked.</Fact>
        </>
      );
    case "reserve":
      return action.contracts.map((it) => <Party key={it} name="Reserves for" address={it} />);
    case "unreserve":
      return <Party name="Ends the reservation of" address={action.contract} />;
    case "set_authority":
      return (
        <>
          <Party name="Hands on the authority over" address={action.contract} />
          {action.authority ? (
            <Party name="To" address={action.authority} />
          ) : (
            <Fact name="To">nobody</Fact>
          )}
        </>
      );
  }
}

/** `now` is what a call that waits or runs has prepaid, with its top-ups. Its expiry has no effect then. */
export function Request(props: SignedTransaction & { method?: Method; now: Prepaid | null }) {
  const { transaction, args, method, now } = props;
  return (
    <>
      {describe(transaction.action, args, method, now)}
      {!now && transaction.expires !== null && Number(transaction.expires) < FIRST_SALT && (
        <Fact name="Expires">{moment(transaction.expires)}</Fact>
      )}
    </>
  );
}
