// Cancelling a transaction that has not ended, with its sender's key.

import { useState } from "preact/hooks";
import { type Key, messageOf, OutcomeUnknown, type TransactionInfo } from "../../client/index.ts";
import { useKey } from "../device.ts";
import { sender } from "../node.ts";
import { Card, Notice, Text } from "./basics.tsx";
import { KeyForm } from "./keyform.tsx";

type Stage = "offered" | "asked" | "sent";

function Button({ info, owner }: { info: TransactionInfo; owner: Key }) {
  const [stage, setStage] = useState<Stage>("offered");
  const [trouble, setTrouble] = useState<string | null>(null);
  const cancel = async () => {
    setStage("sent");
    setTrouble(null);
    try {
      const signed = (await sender.signer(owner)).sign({ type: "cancel", nonce: info.nonce });
      const { failure } = await sender.send(signed, { level: "confirmed" });
      if (!failure) return;
      setTrouble(`Nothing was cancelled: ${failure.message}`);
    } catch (error) {
      setTrouble(
        error instanceof OutcomeUnknown
          ? "The node stopped answering, and the cancel may or may not take effect."
          : `The node refused the cancel: ${messageOf(error)}`,
      );
    }
    setStage("offered");
  };
  return (
    <div class="stack">
      <p>
        Cancelling undoes it, and returns the attached money and the unused fee. The fee so far is
        spent, and the cancel has a small one of its own.
      </p>
      {trouble && (
        <Notice tone="bad">
          <Text>{trouble}</Text>
        </Notice>
      )}
      <div class="actions">
        {stage === "offered" ? (
          <button type="button" onClick={() => setStage("asked")}>
            Cancel this transaction
          </button>
        ) : (
          <>
            <button type="button" disabled={stage === "sent"} onClick={() => setStage("offered")}>
              Keep it
            </button>
            <button class="primary" type="button" disabled={stage === "sent"} onClick={cancel}>
              {stage === "sent" ? "Cancelling…" : "Sign and cancel"}
            </button>
          </>
        )}
      </div>
    </div>
  );
}

/** A cancel names a nonce of its own sender, so no other key may be offered the button. */
export function Cancel({ info }: { info: TransactionInfo }) {
  const key = useKey();
  if (info.status === "succeeded" || info.status === "failed") return null;
  return (
    <Card title="Cancel">
      {key?.address === info.sender ? (
        <Button key={info.id} info={info} owner={key} />
      ) : (
        <>
          <p>Only its sender can cancel it{key && ", and the open key is another"}.</p>
          <KeyForm />
        </>
      )}
    </Card>
  );
}
