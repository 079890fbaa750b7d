// A member's key, behind a passkey.
//
// The browser stores nothing secret, loses nothing with its data, and the key follows the passkey to the
// member's other devices. Where the passkey has WebAuthn's PRF extension, that yields the key's seed.
// Otherwise the passkey signs for itself. A chain before rules 6 cannot check that, so there the seed is the
// hash of its user handle and its own *public* key, which each of its signatures gives back to the page.
// journal/keys-from-passkeys.md compares the three.
//
// Some password managers make signatures that no node takes. So a passkey that signs for itself becomes an
// account's key only once it has made one that a node would take.
//
// Release 0.4.0 kept a *local* key in the browser instead. Those still sign, and no more are made.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type Address,
  addressBytes,
  addressOf,
  type Hex,
  Key,
  passkeyAddress,
  passkeyOf,
  type SigningKey,
} from "../../client/index.ts";
import { holdPass } from "../gateway.ts";
import { confirmed } from "../node.ts";

/** Every key that a passkey has yielded depends on this text, so it never changes. */
const PRF = { eval: { first: copy(utf8ToBytes("marrowgate member key 1")) } };
/** The same holds for this one. */
const HANDLE_DOMAIN = utf8ToBytes("marrowgate member key from handle and point 1");
/** The handles of release 0.4.0 are shorter. */
const HANDLE_BYTES = { present: 64, earlier: 52 };
const CHALLENGE_BYTES = 64;
const [ED25519, ES256, RS256] = [-8, -7, -257];

/** Who a member is, and how this browser signs for them. It holds nothing secret. */
export interface Membership {
  account: Address;
  treasury: Address;
  key: Address;
  /** The passkey's id. Only a local key may have none. */
  passkey: Hex | null;
  /** Whether the key is in this browser alone, and not derived from the passkey. */
  isLocal: boolean;
  /** The passkey's public key, if it signs for itself. */
  signsAs?: Hex;
  /** Whether it has been the account's key. Such a key is never offered as a new one. */
  wasUsed?: boolean;
}

export const hasSelfSigning = async () => (await confirmed.chain()).rules >= 6;

/** The membership in which a passkey signs for itself. */
export function selfSigning(of: Omit<Membership, "key" | "isLocal">, signsAs: Hex): Membership {
  return { ...of, key: passkeyAddress(signsAs), isLocal: false, signsAs };
}

function copy(bytes: Uint8Array): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(bytes);
}

/** For a signature that no server checks. It is as long as any that a node does. */
const challenge = () => crypto.getRandomValues(new Uint8Array(CHALLENGE_BYTES));

function derivedKey(credential: PublicKeyCredential): Key | null {
  const seed = credential.getClientExtensionResults().prf?.results?.first;
  return seed ? new Key(new Uint8Array(seed as ArrayBuffer)) : null;
}

/** A key of P-256 in an attestation, which has COSE's canonical form. The groups are its x and y. */
const ATTESTED_POINT = /^(?:..)*?a5010203262001215820(.{64})225820(.{64})/;

/** A key that follows from a passkey's public key. */
export class PointKey extends Key {
  /** The same passkey, as one that signs for itself. */
  readonly successor: Hex;

  /** `hasSigned` says that the passkey has made a signature that a node would take. */
  constructor(
    handle: Uint8Array,
    point: Uint8Array,
    readonly hasSigned: boolean,
  ) {
    super(sha256(concatBytes(HANDLE_DOMAIN, handle, point)));
    this.successor = passkeyOf(point);
  }
}

/** A passkey's answer, and what it was asked to sign. */
interface Confirmed {
  used: PublicKeyCredential;
  message: Uint8Array;
}

function handleOf({ response }: PublicKeyCredential): Uint8Array {
  return new Uint8Array((response as AuthenticatorAssertionResponse).userHandle ?? []);
}

/** Of both kinds, since a passkey may have PRF on one device and lack it on the one that made it. */
async function keysOf({ used, message }: Confirmed): Promise<Key[]> {
  const { acceptable, pointsOf } = await import("./decoder.js");
  const keyOf = (point: Uint8Array) =>
    new PointKey(handleOf(used), point, acceptable(used, passkeyOf(point), message) !== null);
  return [derivedKey(used), ...pointsOf(used).map(keyOf)].filter((key) => key !== null);
}

async function prompt(request: Promise<Credential | null>): Promise<PublicKeyCredential> {
  try {
    return (await request) as PublicKeyCredential;
  } catch (error) {
    throw error instanceof DOMException ? new Error(inWords(error)) : error;
  }
}

/** A browser's own words do not say that they are about a passkey, and seem to be about the payment. */
function inWords({ name, message }: DOMException): string {
  if (/already pending/i.test(message)) {
    return "the browser is still asking for a passkey from before, so nothing was done. Close that prompt or reload the page, and try again";
  }
  if (name === "NotAllowedError") return "the passkey was not confirmed, so nothing was done";
  return `the browser could not use a passkey, so nothing was done (${message})`;
}

/** Asks for one passkey, or for any of this site's. It signs `text`, or else gives its PRF. */
async function confirm(id: Hex | null, text?: Uint8Array): Promise<Confirmed> {
  const allowCredentials = id ? [{ type: "public-key" as const, id: copy(hexToBytes(id)) }] : [];
  const message = text ? copy(text) : challenge();
  const wish = { allowCredentials, userVerification: "required" as const, challenge: message };
  const publicKey = text ? wish : { ...wish, extensions: { prf: PRF } };
  return { used: await prompt(navigator.credentials.get({ publicKey })), message };
}

/** Asks the member for each signature. The first settles which of `candidates` it is, and so its address. */
export function selfSigner(id: Hex | null, candidates: Hex[]): SigningKey {
  const sign = async (message: Uint8Array) => {
    const [{ used }, decoder] = await Promise.all([confirm(id, message), import("./decoder.js")]);
    const passkey = decoder
      .pointsOf(used)
      .map(passkeyOf)
      .find((it) => candidates.includes(it));
    if (!passkey) throw new Error("that passkey is not this account's, so nothing was done");
    signer.address = passkeyAddress(passkey);
    const asserted = decoder.acceptable(used, passkey, message);
    if (asserted) return asserted;
    throw new Error(
      "this passkey did not check that it is you, or signs in a form that the chain refuses, so nothing was done. Use your phone's own passkeys, and not a password manager's",
    );
  };
  const signer = { address: passkeyAddress(candidates[0] ?? ""), isPasskey: true, sign };
  return signer;
}

/** Has a new passkey sign once, and throws unless a node would take that. At a gateway it signs its pass. */
async function tryOut(account: Address, signer: SigningKey): Promise<void> {
  let signed: ReturnType<SigningKey["sign"]> | undefined;
  const sign = (message: Uint8Array) => {
    signed = signer.sign(message);
    return signed;
  };
  await holdPass(account, { ...signer, sign }).catch(() => {});
  await (signed ?? sign(challenge()));
}

function localKey(address: Address): Promise<CryptoKey | undefined> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("marrowgate.keys");
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const request = opening.result.transaction("keys").objectStore("keys").get(address);
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
      opening.result.close();
    };
  });
}

/** Why no passkey can be made here, if none can. */
export function obstacleToPasskeys(): string | null {
  if (!isSecureContext) return "passkeys need HTTPS: tell the cooperative";
  return "PublicKeyCredential" in window
    ? null
    : "this browser has no passkeys, as is usual inside an app. Open this link in your device's own browser";
}

/** Makes a passkey and a key for an account. `name` is what the member's passkey manager shows. */
export async function enrol(
  account: Address,
  treasury: Address,
  name: string,
): Promise<Membership> {
  const obstacle = obstacleToPasskeys();
  if (obstacle) throw new Error(obstacle);
  // Asked first, so that a node that is away leaves no unused passkey behind.
  const [maySignItself] = await Promise.all([hasSelfSigning(), import("./decoder.js")]);
  // A new passkey replaces one with the same user, whose key may still be the account's. So the
  // user is the account's number, its treasury and chance.
  const id = concatBytes(
    addressBytes(account).slice(28),
    addressBytes(treasury),
    crypto.getRandomValues(new Uint8Array(HANDLE_BYTES.present - 36)),
  );
  const publicKey: PublicKeyCredentialCreationOptions = {
    rp: { name: location.hostname },
    user: { id: copy(id), name, displayName: name },
    challenge: challenge(),
    pubKeyCredParams: [ES256, ED25519, RS256].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { residentKey: "required", userVerification: "required" },
    // The policy keeps a security key from showing the handle to someone who lacks its PIN.
    extensions: { prf: PRF, credentialProtectionPolicy: "userVerificationRequired" },
  };
  const made = await prompt(navigator.credentials.create({ publicKey }));
  const passkey = bytesToHex(new Uint8Array(made.rawId));
  // Some authenticators give the seed only when the passkey is used.
  const mayDerive = made.getClientExtensionResults().prf?.enabled;
  const key = derivedKey(made) ?? (mayDerive ? derivedKey((await confirm(passkey)).used) : null);
  if (!key && maySignItself) {
    const signsAs = passkeyOf(pointOf(made));
    await tryOut(account, selfSigner(passkey, [signsAs]));
    return selfSigning({ account, treasury, passkey }, signsAs);
  }
  const own = key ?? new PointKey(id, pointOf(made), false);
  // The key must be noted whatever happens, and its owner can sign in again.
  await holdPass(account, own).catch(() => {});
  return { account, treasury, key: own.address, passkey, isLocal: false };
}

/** Its uncompressed point. Some password managers have no `getPublicKey`, but all give the attestation. */
function pointOf(made: PublicKeyCredential): Uint8Array {
  const { attestationObject } = made.response as AuthenticatorAttestationResponse;
  const [, x, y] = ATTESTED_POINT.exec(bytesToHex(new Uint8Array(attestationObject))) ?? [];
  if (x && y) return hexToBytes(`04${x}${y}`);
  throw new Error(
    "this device's passkeys cannot keep a key safely, so nothing was done. Use another device, such as your phone",
  );
}

/** Asks for any passkey of this site's. `keys` are those that follow from it. */
export async function recognise() {
  const answer = await confirm(null);
  const handle = handleOf(answer.used);
  if (!Object.values(HANDLE_BYTES).includes(handle.length))
    throw new Error("that passkey is not for a member's account");
  return {
    number: new DataView(handle.buffer).getUint32(0),
    treasury: addressOf(handle.slice(4, 36)),
    keys: await keysOf(answer),
    passkey: bytesToHex(new Uint8Array(answer.used.rawId)),
  };
}

/** The member's key, for one signature. They confirm now, or else when it signs. */
export async function unlock(membership: Membership): Promise<SigningKey> {
  const { key: address, passkey, isLocal, signsAs } = membership;
  if (signsAs) return selfSigner(passkey, [signsAs]);
  const answer = passkey ? await confirm(passkey) : null;
  if (!isLocal) {
    const keyIn = async (it: Confirmed) => {
      const derived = derivedKey(it.used);
      return derived?.address === address
        ? derived
        : (await keysOf(it)).find((key) => key.address === address);
    };
    // A passkey need show its handle only when the request names no passkey.
    const key =
      answer &&
      ((await keyIn(answer)) ??
        (handleOf(answer.used).length ? null : await keyIn(await confirm(null))));
    if (key) return key;
    throw new Error("the passkey did not give your key on this device: try the one that made it");
  }
  const secret = await localKey(address);
  if (!secret) throw new Error("this browser has lost your key: ask the cooperative for a new one");
  const sign = async (message: Uint8Array) =>
    bytesToHex(new Uint8Array(await crypto.subtle.sign("Ed25519", secret, copy(message))));
  return { address, sign };
}
