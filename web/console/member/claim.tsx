// Getting a key to an account: by an invitation's link, or as a new device.

import { useEffect, useState } from "preact/hooks";
import {
  type Address,
  BadValue,
  Invitation,
  memberNumber,
  type Treasury,
} from "../../client/index.ts";
import { COOPERATIVE, duration, moment, READERS, shorten } from "../format.ts";
import { dropInvitations, holdPass, useLatestKey, useSignedIn } from "../gateway.ts";
import { confirmed, LIVE, SETTLED, SLOW, useChain, useLoad } from "../node.ts";
import { Card, Coins, Heading, Loaded, Notice, Text } from "../parts/basics.tsx";
import { looksLikeAddress, MemberSearch } from "../parts/search.tsx";
import { routes } from "../routes.ts";
import { isMoving, signAndSend, useAttempts } from "../sent.ts";
import { madeFor, makeKey, signIn, useMembership } from "./membership.ts";
import { AccountForm, Act, Copy, ForMember, idOf, SharedLink, sentence } from "./parts.tsx";
import { type Membership, obstacleToPasskeys, unlock } from "./passkey.ts";
import { OnItsWay, Send } from "./sending.tsx";

/** The link's secret does not stay in the tab's history. */
function enter(membership: Membership): void {
  signIn(membership);
  dropInvitations();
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
  const subject = `${useChain().status.chain} claim ${account}`;
  const busy = useAttempts(subject).some(isMoving);
  const ours = madeFor(account).find(({ key }) => found.value?.[0].keys.includes(key));
  useEffect(() => {
    if (ours && !busy) enter(ours);
  }, [ours?.key, busy]);
  const claim = async () => {
    // An earlier try may still be on its way, so every try is for the same key, unless that is a local one.
    const made = madeFor(account).find(({ isLocal }) => !isLocal);
    const own = made ?? (await makeKey(account, treasury, id ? `Member ${id}` : "Member"));
    await holdPass(account, oneTimeKey, invitation.invited);
    await signAndSend(account, invitation.claim(own.key), { subject }, { key: oneTimeKey });
  };
  const obstacle = obstacleToPasskeys();
  const used = (
    <>
      <ForMember>{() => <a href={routes.member}>Go to your account</a>}</ForMember>
      <a href={routes.join(treasury, (!COOPERATIVE && id) || account)}>
        This is a new device, or I have lost my passkey
      </a>
    </>
  );
  if (ours) return <OnItsWay />;
  // A gateway answers an invitation that does not work only with the reason.
  if (found.error?.includes("invitation")) {
    return (
      <>
        <Notice tone="bad">{sentence(found.error)}</Notice>
        {found.error.includes("has been used") && used}
      </>
    );
  }
  return (
    <Loaded from={found}>
      {([{ denial, sponsorship }, { balance }]) =>
        obstacle ? (
          <Notice tone="bad">{sentence(obstacle)}</Notice>
        ) : denial ? (
          <>
            <Notice tone="bad">{sentence(denial.message)}</Notice>
            {denial.code === "invitation_used" && used}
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
            <Send
              primary
              subject={subject}
              sign={claim}
              ended={found.reload}
              disabled={balance === "0" && sponsorship === "0"}
            >
              Set up my account
            </Send>
            <p class="soft">
              Your member number, shares, payments and open votes can be seen by {READERS}. Your
              name is not on the chain.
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
    if (!invitation.isSignedFor(chain))
      throw new BadValue("the link has been damaged, or is for another site: copy all of it again");
    await holdPass(invitation.account, invitation.oneTimeKey, invitation.invited);
    return invitation;
  };
  const { value, error, reload } = useLoad(read, [link], SETTLED);
  // The link's key is at hand, so its pass is signed again when it has ended.
  const hasNoPass = useLatestKey() === undefined;
  useEffect(() => {
    if (COOPERATIVE && value && hasNoPass) reload();
  }, [hasNoPass]);
  return (
    <>
      <Heading title="Welcome" />
      {error && <Notice tone="bad">{sentence(error)}</Notice>}
      {value && <Invited invitation={value} />}
    </>
  );
}

/** `lost` is a key of this browser's whose passkey is gone. */
function NewDevice(props: { treasury: Address; account: Address; id: string; lost?: string }) {
  const { treasury, account, id, lost } = props;
  const usable = () =>
    madeFor(account).filter(({ key, wasUsed, isLocal }) => key !== lost && (!wasUsed || isLocal));
  const [all, setAll] = useState(usable);
  // A gateway tells a new device nothing until one of its keys is the account's.
  const mayAsk = useSignedIn() === account || !COOPERATIVE;
  const latest = useLatestKey();
  const load = async () => (mayAsk ? confirmed.accountKeys(account) : undefined);
  const keys = useLoad(load, [account, `${mayAsk}`, latest], LIVE);
  const found = keys.value;
  const ours = all.find(({ key }) => found?.keys.includes(key));
  useEffect(() => {
    if (ours) enter(ours);
  }, [ours?.key]);
  const make = async () => {
    await makeKey(account, treasury, `Member ${id}`);
    setAll(usable());
  };
  const replacing = found?.waiting.find(
    (it) => !it.dropped_by && all.some(({ key }) => key === it.key),
  );
  // A node of 0.4.0 lists no former keys, but the one that is signed in has been the account's.
  const signedIn = useMembership()?.key;
  if (!found && !COOPERATIVE) return <Loaded from={keys}>{() => null}</Loaded>;
  const made =
    replacing ??
    all.find(
      ({ key, wasUsed }) => !wasUsed && key !== signedIn && !found?.former_keys?.includes(key),
    );
  // All that a gateway says of a key that does not work is why it refuses that key's pass.
  const isAsked = mayAsk && (!COOPERATIVE || latest === made?.key);
  const refusal = isAsked ? keys.error : undefined;
  const isApproved = !!replacing || !!refusal?.includes("has approved");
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
  return (
    <>
      <Card title="If you still have your other device">
        <p>
          This device is set up for member <Text>{id}</Text>. Scan this with the other one, and
          approve. {isAsked ? "This page then goes on by itself." : "Then press the button below."}
        </p>
        <SharedLink
          route={routes.addKey(account, made.key)}
          label="The code that adds this device"
        />
      </Card>
      <Card title="If you have lost it">
        {replacing ? (
          <Notice tone="good">
            The board has approved this key. Open this page again after {moment(replacing.due)}.
          </Notice>
        ) : isApproved ? (
          <Notice tone="good">{sentence(refusal ?? "")}</Notice>
        ) : found?.has_objected ? (
          <Notice tone="warn">
            One of this account's devices has stopped the cooperative from replacing its keys, and
            only such a device can allow that again. Without one, the cooperative can only send your
            future payments to a new account.
          </Notice>
        ) : (
          <p>
            Give the cooperative this key, in a way that shows them that it is you. Your account and
            your money stay the same. It works {found ? duration(found.delay_ms) : "some days"}{" "}
            after they have approved it.
          </p>
        )}
        {refusal?.includes("does not open") && <p class="soft">It has not been approved yet.</p>}
        <p class="mono">{made.key}</p>
        <Copy text={made.key}>Copy the key</Copy>
      </Card>
      {!isAsked && "account" in made && (
        <Act work={async () => holdPass(account, await unlock(made))}>
          See whether it has been approved
        </Act>
      )}
      {!isApproved && <Act work={make}>Start again with a new passkey</Act>}
    </>
  );
}

/** A gateway finds no member by id, so the old device or the board gives the account. */
export function JoinByAddressPage(props: { fund: Address; account: string; lost?: string }) {
  const { fund, account, lost } = props;
  const isAccount = looksLikeAddress(account) && memberNumber(account) !== null;
  const take = (typed: Address) => {
    location.hash = routes.join(fund, typed);
  };
  return (
    <>
      <Heading title="Use this device" />
      {isAccount ? (
        <NewDevice treasury={fund} account={account} id={shorten(account)} lost={lost} />
      ) : (
        <Card title="Which account is yours?">
          <p>
            Scan the code under "Your devices" on your other device, or open your invitation again.
            Otherwise ask the cooperative for your account's address, which begins with mg1.
          </p>
          <AccountForm take={take} />
          {account && <Notice tone="warn">That is not the address of a member's account.</Notice>}
        </Card>
      )}
    </>
  );
}

export function JoinPage({
  treasury,
  id,
  lost,
}: {
  treasury: Treasury;
  id: string;
  lost?: string;
}) {
  const load = async () => {
    if (!looksLikeAddress(id)) return id ? treasury.member({ Id: id }) : null;
    // Whoever has left or been moved keeps their account, which only its address still names.
    const found = await treasury.identity({ Address: id });
    return found && { id: found.id, address: id };
  };
  const member = useLoad(load, [id], SETTLED);
  const look = (who: Parameters<Treasury["member"]>[0]) => {
    location.hash = routes.join(treasury.address, "Id" in who ? who.Id : who.Address);
  };
  return (
    <>
      <Heading title="Use this device" />
      <Loaded from={member}>
        {(found) =>
          found && memberNumber(found.address) !== null ? (
            <NewDevice
              treasury={treasury.address}
              account={found.address}
              id={found.id}
              lost={lost}
            />
          ) : (
            <Card title="Which member are you?">
              <MemberSearch found={look} />
              {id && (
                <Notice tone="warn">
                  {found ? "That member signs with a key file" : "There is no member"}:{" "}
                  <Text>{id}</Text>
                  {!found && ". If you have left, give your account's address."}
                </Notice>
              )}
            </Card>
          )
        }
      </Loaded>
    </>
  );
}
