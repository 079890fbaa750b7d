// The member's key: open, make, remember or forget it.

import { useEffect, useState } from "preact/hooks";
import { Key } from "../../client/index.ts";
import { forget, openKey, setRemembered, useKeys } from "../device.ts";
import { AccountLink, Card, Heading, Notice } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { KeyForm } from "../parts/keyform.tsx";

/** For how long the browser may take to begin a download. */
const DOWNLOAD_MS = 5_000;

/** A new key is only saved. Opening the file is what shows that its owner really has it. */
function NewKey() {
  const [href, setHref] = useState<string | null>(null);
  // Any tab can read the key at that address until it is revoked.
  useEffect(() => {
    if (!href) return undefined;
    const revoke = () => URL.revokeObjectURL(href);
    setTimeout(revoke, DOWNLOAD_MS);
    return revoke;
  }, [href]);
  const save = () => {
    const key = Key.generate();
    const href = URL.createObjectURL(new Blob([key.toFile()], { type: "application/json" }));
    Object.assign(document.createElement("a"), { href, download: `${key.address}.json` }).click();
    setHref(href);
  };
  return <Deliberate press={save}>Make and save a key file</Deliberate>;
}

function Held({ held, remembered }: { held: Key; remembered: Key | null }) {
  const [refused, setRefused] = useState(false);
  const kept = remembered?.address === held.address;
  return (
    <Card title="The key in this browser">
      <p>
        <AccountLink address={held.address} whole />
      </p>
      <label class="choice">
        <input
          type="checkbox"
          checked={kept}
          disabled={remembered !== null && !kept}
          onChange={() => setRefused(!setRemembered(held, !kept))}
        />
        <span>
          Remember it on this device.{" "}
          <span class="soft">
            It is stored unencrypted, so anyone who uses this browser could sign as you.
          </span>
        </span>
      </label>
      {refused && <Notice tone="warn">This browser does not let the page store anything.</Notice>}
      <Deliberate press={() => forget(held)}>Forget this key</Deliberate>
    </Card>
  );
}

function Remembered({ other }: { other: Key }) {
  return (
    <Card title="The key that this device remembers">
      <p>
        <AccountLink address={other.address} whole />
      </p>
      <p>It opens in every new tab. The device remembers only one key at a time.</p>
      <div class="actions">
        <Deliberate press={() => openKey(other)}>Use it here</Deliberate>
        <Deliberate press={() => forget(other)}>Forget it</Deliberate>
      </div>
    </Card>
  );
}

export function KeyPage() {
  const { open, remembered } = useKeys();
  return (
    <>
      <Heading title="Your key" />
      {open ? (
        <Held key={open.address} held={open} remembered={remembered} />
      ) : (
        <div class="pair">
          <Card title="Use your key">
            <KeyForm />
          </Card>
          <Card title="No key yet?">
            <p>
              Make one here, then open the file and give your treasurer its address. Keep the file
              safe and to yourself: nobody can restore it.
            </p>
            <NewKey />
          </Card>
        </div>
      )}
      {remembered && remembered.address !== open?.address && <Remembered other={remembered} />}
    </>
  );
}
