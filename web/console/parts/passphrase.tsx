// Asking for the passphrase of a key file, or of the key that the device remembers.

import { useState } from "preact/hooks";
import { messageOf } from "../../client/index.ts";
import { Notice } from "./basics.tsx";

/** `take` may need seconds, and what it throws is shown below the field. */
export function PassphraseForm(props: {
  isNew?: boolean;
  button: string;
  take: (passphrase: string) => Promise<void>;
}) {
  const [[busy, error], setState] = useState<[boolean, string | null]>([false, null]);
  const label = props.isNew ? "New passphrase" : "Passphrase";
  const submit = async (event: Event) => {
    event.preventDefault();
    const field = (event.currentTarget as HTMLFormElement).querySelector("input");
    setState([true, null]);
    setState([false, await props.take(field?.value ?? "").then(() => null, messageOf)]);
  };
  return (
    <>
      <form class="lookup" onSubmit={submit}>
        <input
          type="password"
          required
          aria-label={label}
          placeholder={label}
          autocomplete={props.isNew ? "new-password" : "current-password"}
        />
        <button type="submit" disabled={busy}>
          {busy ? "Working…" : props.button}
        </button>
      </form>
      {error && <Notice tone="bad">{error}</Notice>}
    </>
  );
}
