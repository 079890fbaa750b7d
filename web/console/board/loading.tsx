// Loading an import that the board has approved. The tab that gave the last approval begins it
// unasked, and every officer is offered the rest until it is done.

import { useRef } from "preact/hooks";
import {
  type Address,
  Board,
  type Hex,
  messageOf,
  type RegisterSummary,
  type TransactionInfo,
} from "../../client/index.ts";
import { signingKeyOf } from "../actors.ts";
import { keyOf } from "../device.ts";
import { count } from "../format.ts";
import { LIVE, sender, useChain, useLoad } from "../node.ts";
import { Card, Notice, Text } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { KeyForm } from "../parts/keyform.tsx";
import { useWatched, Watched } from "../storage.ts";
import { useOfficer } from "./officer.ts";

/** It outlasts the page that began it. */
const work = new Watched<{ busy: boolean; trouble?: string }>({ busy: false });

/** Loading that follows an `approval` keeps to its price, since the fee that was shown covers both. */
async function load({ treasury }: Board, officer: Address, approval?: Hex): Promise<void> {
  if (work.value.busy) return;
  work.value = { busy: true };
  const open = async () => {
    const key = await signingKeyOf(officer);
    if (!key) throw new Error("the key is no longer open");
    return key;
  };
  try {
    const key = await open();
    const isFile = keyOf(key.address) !== null;
    // A key file is looked up for each signature, so that forgetting it ends the work.
    const sign = async (message: Uint8Array) => (isFile ? await open() : key).sign(message);
    const signer = await sender.signer({ address: key.address, isPasskey: key.isPasskey, sign });
    const signed = approval ? await sender.signedTransaction(approval) : null;
    signer.forAccount(officer).limitPrice(signed?.transaction.max_price);
    await new Board(sender, treasury).finishImport(signer);
    work.value = { busy: false };
  } catch (error) {
    work.value = { busy: false, trouble: messageOf(error) };
  }
}

/** Loads the import that this `approval` has begun, if it was the last. */
export function loadAfter(board: Board, approval: TransactionInfo): void {
  const begun = (approval.result as { Done?: RegisterSummary } | undefined)?.Done?.import;
  if (begun) load(board, approval.sender, approval.id);
}

export function RestOfImport({ board }: { board: Board }) {
  const [{ moving }, { busy, trouble }] = [useChain(), useWatched(work)];
  const look = () => Promise.all([board.unfinishedImport(), board.officers()]);
  const [unfinished, officers] = useLoad(look, [], LIVE).value ?? [];
  const officer = useOfficer(officers?.addresses);
  const wasUnfinished = useRef(false);
  wasUnfinished.current ||= !!unfinished;
  if (!unfinished)
    return wasUnfinished.current ? <Notice tone="good">The register is whole again.</Notice> : null;
  return (
    <Card title="An import is approved, and not yet loaded">
      <p>
        {count(unfinished.loaded)} of its {count(unfinished.chunks)} parts are in the register.
        Until all are, no dividend, grant, list or ballot can be proposed.
      </p>
      {busy ? (
        <Notice tone="warn">Loading it. Keep this tab open.</Notice>
      ) : officer ? (
        <Deliberate primary disabled={!moving} press={() => load(board, officer)}>
          Finish the import
        </Deliberate>
      ) : (
        <>
          <p>Open an officer's key to finish it.</p>
          <KeyForm />
        </>
      )}
      {trouble && (
        <Notice tone="bad">
          Loading has stopped: <Text>{trouble}</Text>.
        </Notice>
      )}
    </Card>
  );
}
