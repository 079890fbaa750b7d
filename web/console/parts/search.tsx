// The search box, and the one that finds a member. Both tell what was typed by its form.

import { addressBytes, messageOf, type Who } from "../../client/index.ts";
import { routes } from "../routes.ts";

export const looksLikeAddress = (text: string) => /^mg1\w{58}$/i.test(text);

function checked(address: string): string {
  addressBytes(address);
  return address.toLowerCase();
}

function routeFor(typed: string): string {
  // An id is often copied with the end of its sentence, or from a program that marks hexadecimal.
  const text = typed.replace(/^0x|[.,;:]$/gi, "");
  if (/^[0-9a-f]{64}$/i.test(text)) return routes.transaction(text.toLowerCase());
  if (/^(\d{1,15}|\d{1,3}(,\d{3}){1,4})$/.test(text)) return routes.block(text.replaceAll(",", ""));
  if (/^mg1/i.test(text)) return routes.account(checked(text));
  if (/^[0-9a-f]{32,}$/i.test(text)) {
    throw new Error(`A transaction's id has 64 digits, and this has ${text.length}.`);
  }
  throw new Error(
    "Type a block's height, a transaction's id (64 hexadecimal digits) or an address.",
  );
}

/** A form of one field. What `take` throws is shown beside the field. */
function Lookup(props: {
  label: string;
  button?: string;
  take: (text: string, field: HTMLInputElement) => void;
}) {
  const submit = (event: Event) => {
    event.preventDefault();
    const field = (event.currentTarget as HTMLFormElement).querySelector("input");
    try {
      if (field) props.take(field.value.trim(), field);
    } catch (error) {
      field?.setCustomValidity(messageOf(error));
      field?.reportValidity();
    }
  };
  return (
    <form class="lookup" onSubmit={submit}>
      <input
        type="search"
        required
        aria-label={props.label}
        placeholder={props.label}
        autocapitalize="off"
        autocomplete="off"
        spellcheck={false}
        onInput={(event) => event.currentTarget.setCustomValidity("")}
      />
      {props.button && <button type="submit">{props.button}</button>}
    </form>
  );
}

export function Search() {
  const go = (text: string, field: HTMLInputElement) => {
    location.hash = routeFor(text);
    field.value = "";
  };
  return <Lookup label="Block, transaction, account or treasury" take={go} />;
}

export function MemberSearch({ found }: { found: (who: Who) => void }) {
  const find = (text: string) =>
    found(looksLikeAddress(text) ? { Address: checked(text) } : { Id: text });
  return <Lookup label="Id or address" button="Look up" take={find} />;
}
