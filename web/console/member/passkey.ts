// A member's key, behind a passkey.
//
// The browser stores nothing secret, loses nothing with its data, and the key follows the passkey to the
// member's other devices. Where the passkey has WebAuthn's PRF extension, that yields the key's seed.
// Otherwise the passkey signs for itself. A chain before rules 6 cannot check that, so there the seed is the
// hash of its user handle and its own *public* key, which each of its signatures gives back to the page.
// journal/keys-from-passkeys.md compares the three.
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
}

export const hasSelfSigning = async () => (await confirmed.chain()).rules >= 6;

/** The membership in which a passkey signs for itself. */
export function selfSigning(of: Omit<Membership, "key" | "isLocal">, signsAs: Hex): Membership {
  return { ...of, key: passkeyAddress(signsAs), isLocal: false, signsAs };
}

function copy(bytes: Uint8Array): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(bytes);
}

/** For a signature that no server checks. */
const challenge = () => crypto.getRandomValues(new Uint8Array(32));

function derivedKey(credential: PublicKeyCredential): Key | null {
  const seed = credential.getClientExtensionResults().prf?.results?.first;
  return seed ? new Key(new Uint8Array(seed as ArrayBuffer)) : null;
}

/** An uncompressed point of P-256, alone and as a browser gives it. */
const POINT_BYTES = { bare: 65, encoded: 91 };

/** A key that follows from a passkey's public key. */
export class PointKey extends Key {
  /** The same passkey, as one that signs for itself. */
  readonly successor: Hex;

  constructor(handle: Uint8Array, point: Uint8Array) {
    super(sha256(concatBytes(HANDLE_DOMAIN, handle, point)));
    this.successor = passkeyOf(point);
  }
}

function handleOf({ response }: PublicKeyCredential): Uint8Array {
  return new Uint8Array((response as AuthenticatorAssertionResponse).userHandle ?? []);
}

/** Of both kinds, since a passkey may have PRF on one device and lack it on the one that made it. */
async function keysOf(used: PublicKeyCredential): Promise<Key[]> {
  const points = (await import("./decoder.js")).pointsOf(used);
  return [derivedKey(used), ...points.map((point) => new PointKey(handleOf(used), point))].filter(
    (key) => key !== null,
  );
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

/** Asks for one passkey, or for any of this site's. It signs `message`, or else gives its PRF. */
function confirm(id: Hex | null, message?: Uint8Array): Promise<PublicKeyCredential> {
  const allowCredentials = id ? [{ type: "public-key" as const, id: copy(hexToBytes(id)) }] : [];
  const wish = { allowCredentials, userVerification: "required" as const };
  const publicKey = message
    ? { ...wish, challenge: copy(message) }
    : { ...wish, challenge: challenge(), extensions: { prf: PRF } };
  return prompt(navigator.credentials.get({ publicKey }));
}

/** Asks the member for each signature. The first settles which of `candidates` it is, and so its address. */
export function selfSigner(id: Hex | null, candidates: Hex[]): SigningKey {
  const sign = async (message: Uint8Array) => {
    const [used, decoder] = await Promise.all([confirm(id, message), import("./decoder.js")]);
    const passkey = decoder
      .pointsOf(used)
      .map(passkeyOf)
      .find((it) => candidates.includes(it));
    if (!passkey) throw new Error("that passkey is not this account's, so nothing was done");
    signer.address = passkeyAddress(passkey);
    const { authenticatorData, clientDataJSON } = used.response as AuthenticatorAssertionResponse;
    const hex = (buffer: ArrayBuffer) => bytesToHex(new Uint8Array(buffer));
    const data = { authenticator_data: hex(authenticatorData), client_data: hex(clientDataJSON) };
    return { signature: bytesToHex(decoder.signatureOf(used)), assertion: { passkey, ...data } };
  };
  const signer = { address: passkeyAddress(candidates[0] ?? ""), isPasskey: true, sign };
  return signer;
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
  const key = derivedKey(made) ?? (mayDerive ? derivedKey(await confirm(passkey)) : null);
  const signsAs = !key && (await hasSelfSigning()) ? passkeyOf(pointOf(made)) : undefined;
  const own = signsAs ? selfSigner(passkey, [signsAs]) : (key ?? new PointKey(id, pointOf(made)));
  // The key must be noted whatever happens, and its owner can sign in again.
  await holdPass(account, own).catch(() => {});
  return { account, treasury, key: own.address, passkey, isLocal: false, signsAs };
}

function pointOf(made: PublicKeyCredential): Uint8Array {
  const response = made.response as AuthenticatorAttestationResponse;
  const encoded = response.getPublicKeyAlgorithm() === ES256 && response.getPublicKey();
  if (!encoded || encoded.byteLength !== POINT_BYTES.encoded)
    throw new Error(
      "this device's passkeys cannot keep a key safely, so nothing was done. Use another device, such as your phone",
    );
  return new Uint8Array(encoded).slice(-POINT_BYTES.bare);
}

/** Asks for any passkey of this site's. `keys` are those that follow from it. */
export async function recognise() {
  const used = await confirm(null);
  const handle = handleOf(used);
  if (!Object.values(HANDLE_BYTES).includes(handle.length))
    throw new Error("that passkey is not for a member's account");
  return {
    number: new DataView(handle.buffer).getUint32(0),
    treasury: addressOf(handle.slice(4, 36)),
    keys: await keysOf(used),
    passkey: bytesToHex(new Uint8Array(used.rawId)),
  };
}

/** The member's key, for one signature. They confirm now, or else when it signs. */
export async function unlock(membership: Membership): Promise<SigningKey> {
  const { key: address, passkey, isLocal, signsAs } = membership;
  if (signsAs) return selfSigner(passkey, [signsAs]);
  const used = passkey ? await confirm(passkey) : null;
  if (!isLocal) {
    const keyIn = async (it: PublicKeyCredential) => {
      const derived = derivedKey(it);
      return derived?.address === address
        ? derived
        : (await keysOf(it)).find((key) => key.address === address);
    };
    // A passkey need show its handle only when the request names no passkey.
    const key =
      used &&
      ((await keyIn(used)) ?? (handleOf(used).length ? null : await keyIn(await confirm(null))));
    if (key) return key;
    throw new Error("the passkey did not give your key on this device: try the one that made it");
  }
  const secret = await localKey(address);
  if (!secret) throw new Error("this browser has lost your key: ask the cooperative for a new one");
  const sign = async (message: Uint8Array) =>
    bytesToHex(new Uint8Array(await crypto.subtle.sign("Ed25519", secret, copy(message))));
  return { address, sign };
}
