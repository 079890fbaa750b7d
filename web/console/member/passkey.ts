// A member's key, behind a passkey.
//
// Where the passkey has WebAuthn's PRF extension, that yields the key's seed. Nothing secret is then
// stored, and the key follows the passkey to the member's other devices. Otherwise the browser makes a
// key that it will not export, and the passkey only confirms that its owner is present.

import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import {
  type Address,
  addressBytes,
  addressOf,
  type Hex,
  Key,
  type SigningKey,
} from "../../client/index.ts";

/** Every key that a passkey has yielded depends on this text, so it never changes. */
const PRF = { eval: { first: copy(utf8ToBytes("marrowgate member key 1")) } };
const [ED25519, ES256, RS256] = [-8, -7, -257];

/** Who a member is, and how this browser signs for them. It holds nothing secret. */
export interface Membership {
  account: Address;
  treasury: Address;
  key: Address;
  /** The passkey's id. It is null in a browser that has no passkeys. */
  passkey: Hex | null;
  /** Whether the key is in this browser alone, and not derived from the passkey. */
  isLocal: boolean;
}

function copy(bytes: Uint8Array): Uint8Array<ArrayBuffer> {
  return Uint8Array.from(bytes);
}

/** No server checks the passkey's signature, so its challenge need only be well-formed. */
const challenge = () => crypto.getRandomValues(new Uint8Array(32));

function derivedKey(credential: PublicKeyCredential): Key | null {
  const seed = credential.getClientExtensionResults().prf?.results?.first;
  return seed ? new Key(new Uint8Array(seed as ArrayBuffer)) : null;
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

/** Asks for one passkey, or for any of this site's. */
function confirm(id: Hex | null): Promise<PublicKeyCredential> {
  const allowCredentials = id ? [{ type: "public-key" as const, id: copy(hexToBytes(id)) }] : [];
  const wish = { allowCredentials, userVerification: "required" as const };
  const publicKey = { ...wish, challenge: challenge(), extensions: { prf: PRF } };
  return prompt(navigator.credentials.get({ publicKey }));
}

function inStore<T>(work: (keys: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("marrowgate.keys");
    opening.onupgradeneeded = () => opening.result.createObjectStore("keys");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("keys", "readwrite", { durability: "strict" });
      const request = work(transaction.objectStore("keys"));
      transaction.oncomplete = () => resolve(request.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

async function makeLocalKey(): Promise<Address> {
  const pair = await crypto.subtle.generateKey("Ed25519", false, ["sign"]).catch(() => {
    throw new Error("this browser is too old to keep a key: update it, or use another");
  });
  const { privateKey, publicKey } = pair as CryptoKeyPair;
  const address = addressOf(new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)));
  await inStore((keys) => keys.put(privateKey, address));
  // Otherwise a browser that is short of room may delete it.
  navigator.storage?.persist?.();
  return address;
}

/** Makes a passkey and a key for an account. `name` is what the member's passkey manager shows. */
export async function enrol(
  account: Address,
  treasury: Address,
  name: string,
): Promise<Membership> {
  if (!isSecureContext) throw new Error("passkeys need HTTPS: tell the cooperative");
  if (!("PublicKeyCredential" in window)) {
    return { account, treasury, key: await makeLocalKey(), passkey: null, isLocal: true };
  }
  // A new passkey replaces one with the same user, whose key may still be the account's. So the
  // user is the account's number, its treasury and chance.
  const id = concatBytes(
    addressBytes(account).slice(28),
    addressBytes(treasury),
    challenge().slice(16),
  );
  const publicKey: PublicKeyCredentialCreationOptions = {
    rp: { name: location.hostname },
    user: { id: copy(id), name, displayName: name },
    challenge: challenge(),
    pubKeyCredParams: [ED25519, ES256, RS256].map((alg) => ({ type: "public-key", alg })),
    authenticatorSelection: { residentKey: "required", userVerification: "required" },
    extensions: { prf: PRF },
  };
  const made = await prompt(navigator.credentials.create({ publicKey }));
  const passkey = bytesToHex(new Uint8Array(made.rawId));
  // Some authenticators give the seed only when the passkey is used.
  const mayDerive = made.getClientExtensionResults().prf?.enabled;
  const key = derivedKey(made) ?? (mayDerive ? derivedKey(await confirm(passkey)) : null);
  return { account, treasury, key: key?.address ?? (await makeLocalKey()), passkey, isLocal: !key };
}

/** Asks for any passkey of this site's. Its `key` is null unless it has the PRF extension. */
export async function recognise() {
  const used = await confirm(null);
  const user = (used.response as AuthenticatorAssertionResponse).userHandle;
  if (user?.byteLength !== 52) throw new Error("that passkey is not for a member's account");
  return {
    number: new DataView(user).getUint32(0),
    treasury: addressOf(new Uint8Array(user, 4, 32)),
    key: derivedKey(used)?.address ?? null,
    passkey: bytesToHex(new Uint8Array(used.rawId)),
  };
}

/** Asks the member to confirm, and gives their key for one signature. */
export async function unlock({ key: address, passkey, isLocal }: Membership): Promise<SigningKey> {
  const used = passkey ? await confirm(passkey) : null;
  if (!isLocal) {
    const key = used && derivedKey(used);
    if (key?.address === address) return key;
    throw new Error("the passkey did not give your key on this device: try the one that made it");
  }
  const secret = await inStore<CryptoKey | undefined>((keys) => keys.get(address));
  if (!secret) throw new Error("this browser has lost your key: ask the cooperative for a new one");
  const sign = async (message: Uint8Array) =>
    bytesToHex(new Uint8Array(await crypto.subtle.sign("Ed25519", secret, copy(message))));
  return { address, sign };
}
