// The keys of a member's account: adding a device, dropping one, and objecting to a change.

import type { ComponentChildren as Children } from "preact";
import { useEffect } from "preact/hooks";
import { type AccountKeys, addressBytes, type KeyChange } from "../../client/index.ts";
import { keysOf } from "../actors.ts";
import { COOPERATIVE, duration, moment, shorten } from "../format.ts";
import { confirmed, SETTLED, SLOW, useChain, useLoad, useOnChange } from "../node.ts";
import { Card, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { Deliberate } from "../parts/deliberate.tsx";
import { routes } from "../routes.ts";
import { signAndSend } from "../sent.ts";
import { useWatched, Watched } from "../storage.ts";
import { madeFor, makeKey, signIn, signOut } from "./membership.ts";
import { Act, idOf, SharedLink, signInWithPasskey } from "./parts.tsx";
import type { Membership } from "./passkey.ts";
import { Send } from "./sending.tsx";

/** How many changes have ended in this tab. The frame and the page both read the keys anew then. */
const changes = new Watched(0);

function useKeys({ account, key }: Membership) {
  // An answer from before the member moved to this key would send them back to the old one.
  const { reload, ...keys } = useLoad(() => keysOf(account), [account, key], SLOW);
  useOnChange(useWatched(changes), reload);
  return keys;
}

/** Whether the chain still has rules 4, under which an objection ends every change and freezes nothing. */
const useOldRules = () => (useLoad(() => confirmed.chain(), [], SLOW).value?.rules ?? 5) < 5;

function ended() {
  changes.value += 1;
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
  return (
    <Send primary={props.primary} {...{ subject, sign, ended }}>
      {props.children}
    </Send>
  );
}

function Frozen({ member, found }: { member: Membership; found: AccountKeys }) {
  const [parties, [replacement]] = [found.frozen_by ?? [], found.waiting];
  return (
    <Card title="Your account is frozen">
      <Notice tone="warn">
        One of its devices stopped what another had asked for, so none can pay or vote. Your money
        stays in it.{" "}
        {replacement
          ? `The cooperative gives it to the key ${shorten(replacement.key)} on ${moment(replacement.due)}. If that is not yours, tell them now.`
          : "Give the cooperative this device's key, in a way that shows them that it is you."}
      </Notice>
      <p class="mono">{member.key}</p>
      <p>
        The account also opens again, with all its keys, once each of these devices has ended the
        dispute: {parties.map((key) => (key === member.key ? "this one" : shorten(key))).join(", ")}
        . Let that happen only if you hold them all.
      </p>
      {parties.includes(member.key) ? (
        <Change member={member} change={{ type: "end_dispute" }}>
          End the dispute
        </Change>
      ) : found.given_up_by?.includes(member.key) ? (
        <p>
          This device has ended its side, and cannot keep the account frozen any more. If one of the
          others is not yours, tell the cooperative at once.
        </p>
      ) : (
        <Change member={member} change={{ type: "object" }} occasion="frozen">
          Keep it frozen
        </Change>
      )}
    </Card>
  );
}

/** What else an objection does, beside ending the changes that `others` have begun. */
function Consequences({ found, others }: { found: AccountKeys; others: AccountKeys["waiting"] }) {
  const isOld = useOldRules();
  return (
    <p class="soft">
      {others.some((it) => !it.dropped_by) &&
        "If you stop it, the cooperative cannot replace your keys, even if you lose them, until you allow that again. "}
      {isOld
        ? others.length < found.waiting.length &&
          "Stopping it also ends the removal that you began, so press Remove again afterwards."
        : others.some((it) => it.dropped_by) &&
          "Stopping another device freezes the account, until the cooperative gives it to one key or both devices agree."}
    </p>
  );
}

/** What the member must know at once about their keys. The frame shows it above every page. */
export function Warnings({ member, isJoining }: { member: Membership; isJoining: boolean }) {
  const { value: found, error } = useKeys(member);
  // A gateway tells a key that has been dropped nothing else.
  const isShutOut = !!error?.includes("does not open");
  const has = ({ key }: Membership) => found?.keys.includes(key);
  const successor = has(member) ? undefined : madeFor(member.account).find(has);
  useEffect(() => {
    if (successor) signIn(successor);
  }, [successor?.key]);
  if (!(found || isShutOut) || successor) return null;
  if (isShutOut || !found?.keys.includes(member.key)) {
    if (isJoining) return null;
    return (
      <Notice tone="bad">
        This device can no longer use the account.{" "}
        <a href={routes.join(member.treasury, COOPERATIVE ? member.account : "")}>
          Set it up again
        </a>
        .{" "}
        {member.passkey && (
          <>
            If you have used the same passkey on another device since, you need only{" "}
            <Act work={signInWithPasskey}>Sign in again</Act>
          </>
        )}
      </Notice>
    );
  }
  if (found.frozen_by?.length) return <Frozen {...{ member, found }} />;
  const others = found.waiting.filter((it) => it.dropped_by !== member.key);
  if (others.length === 0) return null;
  return (
    <Card title="Your keys are about to change">
      {others.map(({ dropped_by, key, due }) => (
        <Notice key={`${dropped_by} ${key}`} tone="warn">
          {dropped_by
            ? `Another of your devices is removing ${key === member.key ? "this one" : shorten(key)}`
            : "The cooperative is giving your account to a new key"}
          , on {moment(due)}. If you did not ask for that, stop it.
        </Notice>
      ))}
      <Consequences {...{ found, others }} />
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

/** A synced passkey gives several devices one key, so shutting one of them out takes a new key. */
function ReplacePasskey({
  member,
  found,
  name,
}: {
  member: Membership;
  found: AccountKeys;
  name: string;
}) {
  const { account, treasury } = member;
  const subject = `${useChain().status.chain} keys ${account} replace ${member.key}`;
  const successor = () =>
    madeFor(account)
      .slice(0, 1)
      .find(({ key, passkey }) => passkey !== member.passkey && !found.former_keys?.includes(key));
  const sign = async () => {
    const { key } = successor() ?? (await makeKey(account, treasury, name));
    await signAndSend(account, { type: "keys", change: { type: "add", key } }, { subject });
  };
  return (
    <Card title="If a lost device has this passkey">
      {found.keys.some((key) => key === successor()?.key) ? (
        <>
          <Notice tone="warn">
            The new passkey works, and so does the old one until you take this last step.
          </Notice>
          <Change primary member={member} change={{ type: "drop", key: member.key }}>
            Shut the old passkey out
          </Change>
        </>
      ) : (
        <>
          <p>
            First sign that device out of the service that syncs your passkeys, or it will get the
            new one too.
          </p>
          <Send {...{ subject, sign, ended }}>Replace this passkey</Send>
        </>
      )}
    </Card>
  );
}

export function DevicesPage({ member }: { member: Membership }) {
  const keys = useKeys(member);
  const id = useLoad(() => idOf(member.treasury, member.account), [], SETTLED).value;
  // A gateway finds no member by id.
  const who = (!COOPERATIVE && id) || member.account;
  const isOld = useOldRules();
  const show = (found: AccountKeys) => (
    <>
      <Card title="Keys that can use your account">
        {found.keys.map((key) => {
          const removals = found.waiting.filter((it) => it.dropped_by && it.key === key);
          const [due, isOwn] = [
            removals[0]?.due,
            removals.some((it) => it.dropped_by === member.key),
          ];
          const isAsked = isOld ? due !== undefined : isOwn;
          return (
            <div key={key} class="actions">
              <span class="mono">{shorten(key)}</span>
              {key === member.key && "this device"}
              {due !== undefined && `is removed on ${moment(due)}`}
              {isOwn && (!isOld || found.waiting.length === 1) && (
                <Change
                  member={member}
                  change={isOld ? { type: "object" } : { type: "keep", key }}
                  occasion={`${due}`}
                >
                  Keep it
                </Change>
              )}
              {key !== member.key && !isAsked && !found.frozen_by?.length && (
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
      {!member.isLocal && found.keys.includes(member.key) && !found.frozen_by?.length && (
        <ReplacePasskey
          {...{ member, found }}
          name={`Member ${id ?? ""} (${moment(Date.now())})`}
        />
      )}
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
        <SharedLink route={routes.join(member.treasury, who)} label="The code for a new device" />
      </Card>
      {member.passkey && (
        <a href={routes.lostKey(member.treasury, who, member.key)}>
          I have lost this device's passkey
        </a>
      )}
      {member.passkey && <Deliberate press={signOut}>Sign out</Deliberate>}
    </>
  );
}

/** `meant` is the account for which the new device was set up, if its link names one. */
export function AddKeyPage(props: { member: Membership; added: string; meant: string }) {
  const { member, added, meant } = props;
  addressBytes(added);
  const keys = useKeys(member);
  const id = useLoad(() => idOf(member.treasury, member.account), [member.account], SETTLED).value;
  const who = id ? `member ${id}` : shorten(member.account);
  const show = (found: AccountKeys) =>
    meant && meant !== member.account ? (
      <Notice tone="bad">
        That device was set up for another member, and this one is signed in as <Text>{who}</Text>.
        Set it up again with the code under <a href={routes.devices}>Your devices</a>.
      </Notice>
    ) : found.keys.includes(added) ? (
      <Notice tone="good">That device can now use your account.</Notice>
    ) : (
      <Card title="Is this your own device?">
        <Notice tone="warn">
          It will be able to spend all your money, as <Text>{who}</Text>. Go on only if you have
          just scanned this code from your own screen. If someone sent you this link, close it.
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
