// Taking in a member's key. It is read in the page and never sent.

import { useState } from "preact/hooks";
import { Key, messageOf, type SealedKey, sealedKeyIn, unsealKey } from "../../client/index.ts";
import { openKey, type Remembered, unlock, useKeys } from "../device.ts";
import { routes } from "../routes.ts";
import { AccountLink, Notice } from "./basics.tsx";
import { Deliberate } from "./deliberate.tsx";
import { PassphraseForm } from "./passphrase.tsx";

const MAX_FILE_BYTES = 4096;

export function Unlock({ remembered }: { remembered: Remembered }) {
  return remembered instanceof Key ? (
    <Deliberate press={() => openKey(remembered)}>Use it here</Deliberate>
  ) : (
    <PassphraseForm button="Unlock" take={(passphrase) => unlock(remembered, passphrase)} />
  );
}

/** Offers the key that the device remembers, and any other from its file. */
export function KeyForm() {
  const { open, remembered } = useKeys();
  return (
    <>
      {remembered && remembered.address !== open?.address && (
        <>
          <p>
            This device remembers the key <AccountLink address={remembered.address} />.
          </p>
          <Unlock remembered={remembered} />
        </>
      )}
      <KeyFileForm />
      <p class="soft">
        If you have a passkey instead, <a href={routes.member}>sign in</a>.
      </p>
    </>
  );
}

export function KeyFileForm() {
  const [error, setError] = useState<string | null>(null);
  const [sealed, setSealed] = useState<SealedKey | null>(null);
  const unseal = async (file: SealedKey, passphrase: string) => {
    openKey(await unsealKey(file, passphrase));
    setSealed(null);
  };
  const open = async (event: Event) => {
    const field = event.currentTarget as HTMLInputElement;
    const file = field.files?.[0];
    if (!file) return;
    try {
      const text = await file.slice(0, MAX_FILE_BYTES).text();
      const found = sealedKeyIn(text);
      setSealed(found);
      setError(null);
      if (!found) openKey(Key.fromFile(text));
    } catch (error) {
      setError(messageOf(error));
    }
    field.value = "";
  };
  return (
    <>
      <p>Open your key file. It is read in this browser, which sends only what you sign with it.</p>
      <label class="button primary">
        Open key file
        <input class="unseen" type="file" onChange={open} />
      </label>
      {sealed && (
        <>
          <p>
            The file of <AccountLink address={sealed.address} /> has a passphrase.
          </p>
          <PassphraseForm
            key={sealed.nonce}
            button="Open it"
            take={(passphrase) => unseal(sealed, passphrase)}
          />
        </>
      )}
      {error && <Notice tone="bad">{error}</Notice>}
      {!isSecureContext && (
        <p class="soft">
          This page came over plain HTTP, so someone on the way could have changed it. Use your key
          only on a network that you trust.
        </p>
      )}
    </>
  );
}
