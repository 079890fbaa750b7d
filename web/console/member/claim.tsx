// Getting a key to an account: by an invitation's link, or as a new device.

import { useEffect, useState } from "preact/hooks";
import {
  type Address,
  BadValue,
  Invitation,
  memberNumber,
  type Treasury,
} from "../../client/index.ts";
import { duration, moment } from "../format.ts";
import { confirmed, LIVE, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { MemberSearch } from "../parts/search.tsx";
import { routes } from "../routes.ts";
import { madeFor, makeKey, sendFor, signIn } from "./membership.ts";
import { Act, Copy, ForMember, idOf, SharedLink, sentence } from "./parts.tsx";
import type { Membership } from "./passkey.ts";

/** The link's secret does not stay in the tab's history. */
function enter(membership: Membership): void {
  signIn(membership);
  location.replace(routes.member);
}

function Invited({ invitation }: { invitation: Invitation }) {
  const { account, treasury, inviter, oneTimeKey } = invitation;
  const id = useLoad(() => idOf(treasury, account), [account], SETTLED).value;
  const found = useLoad(
    () => Promise.all([confirmed.accountKeys(account, inviter), confirmed.account(account)]),
    [account],
    SLOW,
  );
  const [busy, setBusy] = useState(false);
  const made = madeFor(account);
  const isOurs = !busy && !!made && !!found.value?.[0].keys.includes(made.key);
  useEffect(() => {
    if (isOurs) enter(made);
  }, [isOurs]);
  const claim = async () => {
    setBusy(true);
    try {
      // An earlier try may still be on its way, so every try is for the same key.
      const own = made ?? (await makeKey(account, treasury, id ? `Member ${id}` : "Member"));
      await sendFor(account, oneTimeKey, invitation.claim(own.key));
      enter(own);
    } finally {
      setBusy(false);
    }
  };
  return (
    <Loaded from={found}>
      {([{ denial, sponsorship }, { balance }]) =>
        denial && !busy ? (
          <>
            {!isOurs && <Notice tone="bad">{sentence(denial.message)}</Notice>}
            {!isOurs && denial.code === "invitation_used" && (
              <>
                <ForMember>{() => <a href={routes.member}>Go to your account</a>}</ForMember>
                <a href={routes.join(treasury, id ?? "")}>
                  This is a new device, or I have lost my passkey
                </a>
              </>
            )}
          </>
        ) : (
          <Card title={id ? `Member ${id}` : "Your account"}>
            <p class="large">
              <Coins amount={balance} />
            </p>
            <p>
              This link works once. It makes a passkey, so that only you can use this account, with
              your fingerprint, your face or your screen lock.
            </p>
            {balance === "0" && sponsorship === "0" && (
              <Notice tone="warn">
                Nobody pays the small fee for this yet. Ask the cooperative, and open the link
                again.
              </Notice>
            )}
            <Act primary work={claim} disabled={balance === "0" && sponsorship === "0"}>
              Set up my account
            </Act>
            <p class="soft">
              Your member number, shares, payments and votes are public. Your name is not.
            </p>
          </Card>
        )
      }
    </Loaded>
  );
}

export function ClaimPage({ link }: { link: string }) {
  const { chain } = useChain().status;
  const read = async () => {
    const invitation = new Invitation(link);
    if (invitation.isSignedFor(chain)) return invitation;
    throw new BadValue("the link has been damaged, or is for another site: copy all of it again");
  };
  const { value, error } = useLoad(read, [link], SETTLED);
  return (
    <>
      <Heading title="Welcome" />
      {error && <Notice tone="bad">{sentence(error)}</Notice>}
      {value && <Invited invitation={value} />}
    </>
  );
}

function NewDevice({ treasury, account, id }: { treasury: Address; account: Address; id: string }) {
  const [made, setMade] = useState(madeFor(account));
  const { value: found } = useLoad(() => confirmed.accountKeys(account), [account], LIVE);
  const isIn = !!made && !!found?.keys.includes(made.key);
  useEffect(() => {
    if (isIn) enter(made);
  }, [isIn]);
  const make = async () => setMade(await makeKey(account, treasury, `Member ${id}`));
  if (!made) {
    return (
      <Card title={`Member ${id}`}>
        <p>First make a passkey on this device. It opens nothing until it has been approved.</p>
        <Act primary work={make}>
          Make a passkey
        </Act>
      </Card>
    );
  }
  const replacing = found?.waiting.find((it) => !it.dropped_by && it.key === made.key);
  return (
    <>
      <Card title="If you still have your other device">
        <p>Scan this with it, and approve. This page then goes on by itself.</p>
        <SharedLink route={routes.addKey(made.key)} label="The code that adds this device" />
      </Card>
      <Card title="If you have lost it">
        {replacing ? (
          <Notice tone="good">
            The board has approved this key. Open this page again after {moment(replacing.due)}.
          </Notice>
        ) : (
          <p>
            Give the cooperative this key, in a way that shows them that it is you. Your account and
            your money stay the same. It works {found && duration(found.delay_ms)} after they have
            approved it.
          </p>
        )}
        <p class="mono">{made.key}</p>
        <Copy text={made.key}>Copy the key</Copy>
      </Card>
      {!replacing && <Act work={make}>Start again with a new passkey</Act>}
    </>
  );
}

export function JoinPage({ treasury, id }: { treasury: Treasury; id: string }) {
  const member = useLoad(async () => (id ? treasury.member({ Id: id }) : null), [id], SETTLED);
  const look = async (who: Parameters<Treasury["member"]>[0]) => {
    const found = "Id" in who ? who.Id : (await treasury.member(who))?.id;
    location.hash = routes.join(treasury.address, found ?? "?");
  };
  return (
    <>
      <Heading title="Use this device" />
      <Loaded from={member}>
        {(found) =>
          found && memberNumber(found.address) !== null ? (
            <NewDevice treasury={treasury.address} account={found.address} id={found.id} />
          ) : (
            <Card title="Which member are you?">
              <MemberSearch found={look} />
              {id && (
                <Notice tone="warn">
                  {found ? "That member signs with a key file" : "There is no member"}:{" "}
                  <Text>{id}</Text>
                </Notice>
              )}
            </Card>
          )
        }
      </Loaded>
    </>
  );
}
