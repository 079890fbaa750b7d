// The pieces that a member's pages share.

import type { ComponentChildren as Children } from "preact";
import { useState } from "preact/hooks";
import {
  type Address,
  memberAddress,
  messageOf,
  Refused,
  type SigningKey,
  Treasury,
} from "../../client/index.ts";
import { COOPERATIVE } from "../format.ts";
import { dropPasses, keysShownTo, useMayRead } from "../gateway.ts";
import { confirmed, node, SETTLED, useLoad } from "../node.ts";
import { Card, Notice, Reason } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { routes } from "../routes.ts";
import { confirmMember, madeFor, signIn, signOut, useMembership } from "./membership.ts";
import { type Membership, PointKey, recognise, selfSigner, selfSigning } from "./passkey.ts";

/** A button for work that takes a while and may fail. It takes no press while it is at work. */
export function Act(props: {
  work: () => Promise<unknown>;
  primary?: boolean;
  disabled?: boolean;
  children: Children;
}) {
  const [[busy, error], setState] = useState<[boolean, string | null]>([false, null]);
  const press = async () => {
    setState([true, null]);
    setState([false, await props.work().then(() => null, messageOf)]);
  };
  return (
    <>
      <Deliberate primary={props.primary} disabled={busy || props.disabled} press={press}>
        {busy ? "Working…" : props.children}
      </Deliberate>
      {error && (
        <Notice tone="bad">
          <Reason>{sentence(error)}</Reason>
        </Notice>
      )}
    </>
  );
}

export const sentence = (text: string) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;

/** A page of this console, as a QR code that a phone's camera opens, and as a link to copy. */
export function SharedLink({ route, label }: { route: string; label: string }) {
  const link = new URL(route, location.href).href;
  const encode = async () =>
    (await import("./decoder.js")).encodeQR(link, "raw", { border: 4, ecc: "low" });
  const { value: data = [], error } = useLoad(encode, [link], SETTLED);
  const size = data.length || 1;
  const squares = data.flatMap((row, y) =>
    row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")),
  );
  return (
    <>
      <svg
        class="qr"
        viewBox={`0 0 ${size} ${size}`}
        role="img"
        aria-label={label}
        data-link={link}
      >
        <path d={squares.join("")} />
      </svg>
      {error && <Notice tone="bad">The code could not be drawn. Reload the page.</Notice>}
      <Copy text={link}>Copy the link</Copy>
    </>
  );
}

export function Copy({ text, children }: { text: string; children: Children }) {
  const [copied, setCopied] = useState<string | null>(null);
  if (!navigator.clipboard) return null;
  const copy = () => navigator.clipboard.writeText(text).then(() => setCopied(text));
  return (
    <button type="button" onClick={copy}>
      {copied === text ? "Copied" : children}
    </button>
  );
}

/** The id of the member who has an account, if the treasury knows one. */
export async function idOf(treasury: Address, account: Address): Promise<string | null> {
  const found = await Treasury.open(node, treasury);
  return (await found?.member({ Address: account }))?.id ?? null;
}

export async function signInWithPasskey(): Promise<void> {
  const { number, treasury, keys, passkey } = await recognise();
  const register = COOPERATIVE
    ? COOPERATIVE.fund === treasury && COOPERATIVE.register
    : (await node.contract(treasury))?.info.reads[0];
  if (!register) throw new Error("that passkey is for another cooperative's chain");
  const account = memberAddress(register, number);
  const made = madeFor(account).filter((it) => it.passkey === passkey);
  const derived = keys.map(({ address: key }) => ({
    account,
    treasury,
    key,
    passkey,
    isLocal: false,
  }));
  const points = keys.flatMap((key) => (key instanceof PointKey ? [key.successor] : []));
  const own = points.map((point) => selfSigning({ account, treasury, passkey }, point));
  let [approval, doubt]: (Refused | undefined)[] = [];
  // A gateway answers only the one of them that is the account's, and tells each other why not.
  const keysBy = async (signers: SigningKey[]): Promise<Address[]> => {
    for (const key of signers) {
      try {
        return await keysShownTo(account, key);
      } catch (error) {
        if (!(error instanceof Refused)) throw error;
        if (error.code !== "denied") doubt = error;
        else if (error.message.includes("has approved")) approval = error;
      }
    }
    return COOPERATIVE || signers.length ? [] : (await confirmed.accountKeys(account)).keys;
  };
  const find = async (signers: SigningKey[]) => {
    const held = await keysBy(signers);
    // A derived key comes first, so that a move which was cut short is finished.
    return [...derived, ...made, ...own].find(({ key }) => held.includes(key));
  };
  // A pass by the passkey itself takes a second prompt.
  const mayAskAgain = COOPERATIVE && points.length > 0;
  const membership =
    (await find(keys)) ?? (mayAskAgain ? await find([selfSigner(passkey, points)]) : null);
  if (!membership) {
    dropPasses();
    throw (
      approval ??
      doubt ??
      new Error(
        "that passkey does not open your account here. Add this device from one that does, or ask the cooperative for a new key",
      )
    );
  }
  signIn(membership);
  const key = keys.find(({ address }) => address === membership.key);
  if (key) await confirmMember(key);
}

/** Shows its children to a member, and the way in to anyone else. */
export function ForMember({ children }: { children: (member: Membership) => Children }) {
  const member = useMembership();
  return <>{useMayRead(member?.account) && member ? children(member) : <SignIn />}</>;
}

export function SignIn() {
  const member = useMembership();
  // The member may have made a new passkey here, in place of one that is lost.
  const isSure = () =>
    !!member &&
    (member.isLocal ||
      madeFor(member.account).every((it) => it.wasUsed || it.passkey === member.passkey));
  return (
    <Card title="Sign in">
      <p>
        {member
          ? "Only you may see your account, so confirm that it is you. That lasts a quarter of an hour."
          : "If you have set up your account, use your passkey. Otherwise open the link that the cooperative sent you."}
      </p>
      <Act primary work={() => (isSure() ? confirmMember() : signInWithPasskey())}>
        Sign in with your passkey
      </Act>
      {member ? (
        <>
          <a href={routes.lostKey(member.treasury, member.account, member.key)}>
            I have lost this device's passkey
          </a>
          {member.passkey && <Deliberate press={signOut}>Sign in as someone else</Deliberate>}
        </>
      ) : (
        <p class="soft">
          If you have lost it, open the link from the cooperative again, or ask them for their page.
        </p>
      )}
      {COOPERATIVE && !member && <a href={routes.join(COOPERATIVE.fund)}>New or lost phone</a>}
      {COOPERATIVE && <a href={routes.key}>I have a key file</a>}
    </Card>
  );
}

/** Asks for an address, which by default is that of a member's account. */
export function AccountForm({ take, label }: { take: (account: Address) => void; label?: string }) {
  const submit = (event: Event) => {
    event.preventDefault();
    take(
      `${new FormData(event.currentTarget as HTMLFormElement).get("account")}`.trim().toLowerCase(),
    );
  };
  return (
    <form class="stack" onSubmit={submit}>
      <label class="field">
        {label ?? "Your account's address"}
        <input name="account" required autocapitalize="off" spellcheck={false} />
      </label>
      <button type="submit" class="primary">
        Continue
      </button>
    </form>
  );
}
