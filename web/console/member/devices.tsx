// The keys of a member's account: adding a device, dropping one, and objecting to a change.

import type { ComponentChildren as Children } from "preact";
import { type AccountKeys, addressBytes, type KeyChange } from "../../client/index.ts";
import { duration, moment, shorten } from "../format.ts";
import { confirmed, SETTLED, SLOW, useChain, useLoad, useOnChange } from "../node.ts";
import { Card, Heading, Loaded, Notice } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { routes } from "../routes.ts";
import { signAndSend } from "../sent.ts";
import { useWatched, Watched } from "../storage.ts";
import { signOut } from "./membership.ts";
import { idOf, SharedLink } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { Send } from "./sending.tsx";

/** How many changes have ended in this tab. The frame and the page both read the keys anew then. */
const changes = new Watched(0);

function useKeys({ account }: Membership) {
  const { reload, ...keys } = useLoad(() => confirmed.accountKeys(account), [account], SLOW);
  useOnChange(useWatched(changes), reload);
  return keys;
}

function Change(props: {
  member: Membership;
  change: KeyChange;
  occasion?: string;
  primary?: boolean;
  children: Children;
}) {
  const [{ account }, { change, occasion = "" }] = [props.member, props];
  const subject = `${useChain().status.chain} keys ${account} ${JSON.stringify(change)} ${occasion}`;
  const sign = () => signAndSend(account, { type: "keys", change }, { subject });
  const ended = () => {
    changes.value += 1;
  };
  return (
    <Send primary={props.primary} {...{ subject, sign, ended }}>
      {props.children}
    </Send>
  );
}

/** What the member must know at once about their keys. The frame shows it above every page. */
export function Warnings({ member, isJoining }: { member: Membership; isJoining: boolean }) {
  const found = useKeys(member).value;
  if (!found) return null;
  if (!found.keys.includes(member.key)) {
    if (isJoining) return null;
    return (
      <Notice tone="bad">
        This device can no longer use the account.{" "}
        <a href={routes.join(member.treasury)}>Set it up again</a>.
      </Notice>
    );
  }
  const others = found.waiting.filter((it) => it.dropped_by !== member.key);
  if (others.length === 0) return null;
  return (
    <Card title="Your keys are about to change">
      {others.map(({ dropped_by, key, due }) => (
        <Notice key={key} tone="warn">
          {dropped_by
            ? `Another of your devices is removing ${key === member.key ? "this one" : shorten(key)}`
            : "The cooperative is giving your account to a new key"}
          , on {moment(due)}. If you did not ask for that, stop it.
        </Notice>
      ))}
      <Change
        primary
        member={member}
        change={{ type: "object" }}
        occasion={`${others.at(-1)?.due}`}
      >
        Stop it
      </Change>
    </Card>
  );
}

export function DevicesPage({ member }: { member: Membership }) {
  const keys = useKeys(member);
  const id = useLoad(() => idOf(member.treasury, member.account), [], SETTLED).value;
  const show = (found: AccountKeys) => (
    <>
      <Card title="Keys that can use your account">
        {found.keys.map((key) => {
          const due = found.waiting.find((it) => it.dropped_by && it.key === key)?.due;
          return (
            <div key={key} class="actions">
              <span class="mono">{shorten(key)}</span>
              {key === member.key && "this device"}
              {due !== undefined && `is removed on ${moment(due)}`}
              {key !== member.key && due === undefined && (
                <Change member={member} change={{ type: "drop", key }}>
                  Remove
                </Change>
              )}
            </div>
          );
        })}
        <p class="soft">
          Removing one takes {duration(found.delay_ms)}, and until then it can still pay.{" "}
          {member.isLocal
            ? "This device's key is in this browser alone, and goes if you clear its data."
            : "This device's key comes from your passkey, and works wherever that does."}
        </p>
      </Card>
      {found.has_objected && (
        <Card title="Your objection">
          <p>The cooperative cannot replace your keys, even if you lose them all.</p>
          <Change member={member} change={{ type: "withdraw_objection" }}>
            Let it help again
          </Change>
        </Card>
      )}
    </>
  );
  return (
    <>
      <Heading title="Your devices" />
      <Loaded from={keys}>{show}</Loaded>
      <Card title="Add a device">
        <p>Scan this with the new one.</p>
        <SharedLink
          route={routes.join(member.treasury, id ?? "")}
          label="The code for a new device"
        />
      </Card>
      {member.passkey && <Deliberate press={signOut}>Sign out</Deliberate>}
    </>
  );
}

export function AddKeyPage({ member, added }: { member: Membership; added: string }) {
  addressBytes(added);
  const keys = useKeys(member);
  const show = (found: AccountKeys) =>
    found.keys.includes(added) ? (
      <Notice tone="good">That device can now use your account.</Notice>
    ) : (
      <Card title="Is this your own device?">
        <Notice tone="warn">
          It will be able to spend all your money. Go on only if you have just scanned this code
          from your own screen. If someone sent you this link, close it.
        </Notice>
        <p class="mono">{added}</p>
        <Change member={member} change={{ type: "add", key: added }}>
          Yes, add my device
        </Change>
      </Card>
    );
  return (
    <>
      <Heading title="Add a device" />
      <Loaded from={keys}>{show}</Loaded>
    </>
  );
}
