// The member's key: open, make, remember or forget it.

import { useEffect, useState } from "preact/hooks";
import { Key } from "../../client/index.ts";
import { forget, type Remembered, remember, useKeys } from "../device.ts";
import { COOPERATIVE } from "../format.ts";
import { KeyFileAccount } from "../member/cooperative.tsx";
import { Copy } from "../member/parts.tsx";
import { AccountLink, Card, Heading, Notice } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { KeyFileForm, Unlock } from "../parts/keyform.tsx";
import { PassphraseForm } from "../parts/passphrase.tsx";

/** For how long the browser may take to begin a download. */
const DOWNLOAD_MS = 5_000;

/** A new key is only saved. Opening the file is what shows that its owner really has it. */
function NewKey() {
  const [href, setHref] = useState<string | null>(null);
  const [address, setAddress] = useState<string | null>(null);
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
    setAddress(key.address);
  };
  return (
    <>
      <Deliberate press={save}>Make and save a key file</Deliberate>
      {address && (
        <Notice tone="plain">
          The browser is saving the key <span class="mono">{address}</span>. Open its file here to
          check that you have it.
        </Notice>
      )}
    </>
  );
}

interface HeldProps {
  held: Key;
  remembered: Remembered | null;
}

function Remembering({ held, remembered }: HeldProps) {
  if (remembered && remembered.address !== held.address) return null;
  if (remembered && !(remembered instanceof Key)) {
    return <p>This device remembers it. Each new tab asks for its passphrase.</p>;
  }
  return (
    <>
      {remembered ? (
        <Notice tone="warn">
          An earlier release stored it without a passphrase, so give it one now. The browser's files
          may still hold the old copy: if others can read them, ask your treasurer to replace the
          key.
        </Notice>
      ) : (
        <p>
          To keep it on this device, choose a passphrase of several words. Keep the key file too, in
          case you forget them.
        </p>
      )}
      <PassphraseForm
        isNew
        button="Remember it"
        take={(passphrase) => remember(held, passphrase)}
      />
    </>
  );
}

function Held(props: HeldProps) {
  return (
    <Card title="The key in this browser">
      <p>
        <AccountLink address={props.held.address} whole />
      </p>
      <Copy text={props.held.address}>Copy the address</Copy>
      <Remembering {...props} />
      <Deliberate press={() => forget(props.held)}>Forget this key</Deliberate>
    </Card>
  );
}

function Other({ other }: { other: Remembered }) {
  return (
    <Card title="The key that this device remembers">
      <p>
        <AccountLink address={other.address} whole />
      </p>
      <p>The device remembers only one key at a time.</p>
      <Unlock remembered={other} />
      <Deliberate press={() => forget(other)}>Forget it</Deliberate>
    </Card>
  );
}

export function KeyPage() {
  const { open, remembered } = useKeys();
  return (
    <>
      <Heading title="Your key" />
      {open ? (
        <>
          <Held key={open.address} held={open} remembered={remembered} />
          {COOPERATIVE && <KeyFileAccount held={open} />}
        </>
      ) : (
        <div class="pair">
          <Card title="Use your key">
            <KeyFileForm />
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
      {remembered && remembered.address !== open?.address && <Other other={remembered} />}
    </>
  );
}
