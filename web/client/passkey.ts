// Passkeys that sign for themselves, with a WebAuthn assertion on P-256. They need rules 6.

import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { base64urlnopad } from "@scure/base";
import { addressBytes, addressOf } from "./address.ts";
import type { Address, Assertion, Hex } from "./api.ts";
import { type Bytes, digest, fromHex, integer } from "./borsh.ts";

/** What a passkey adds to the size of any transaction, however long its assertion is. */
export const PASSKEY_UNITS = 320;
const MAX_ASSERTED_BYTES = 512;
/** A compressed point, and a salt. */
const PASSKEY_BYTES = 34;
const [FLAGS_AT, HEAD_BYTES, PRESENT_AND_VERIFIED] = [32, 37, 0b101];

/** A passkey's answer to a challenge. The signature is ECDSA's r and s. */
export interface Asserted {
  signature: Hex;
  assertion: Assertion;
}

/** What stands for a passkey among an account's keys. */
export function passkeyAddress(passkey: Hex): Address {
  return addressOf(digest("pkey", fromHex(passkey, PASSKEY_BYTES)));
}

/** The passkey with this uncompressed point, and the first salt with which an account takes it. */
export function passkeyOf(point: Bytes): Hex {
  const compressed = Uint8Array.of(2 + ((point[64] ?? 0) & 1), ...point.slice(1, 33));
  for (let salt = 0; ; salt++) {
    const passkey = bytesToHex(Uint8Array.of(...compressed, salt));
    if (ed25519.utils.isValidPublicKey(addressBytes(passkeyAddress(passkey)))) return passkey;
  }
}

export function encodeAssertion({ passkey, authenticator_data, client_data }: Assertion): Bytes {
  const data = [fromHex(authenticator_data), fromHex(client_data)];
  const lengths = data.map(({ length }) => integer("u16", length));
  return concatBytes(fromHex(passkey, PASSKEY_BYTES), ...lengths, ...data);
}

/** Whether a node would take it as the signature of `message` by `signer`. */
export function asserts(signer: Address, message: Bytes, { signature, assertion }: Asserted) {
  const [head, client] = [fromHex(assertion.authenticator_data), fromHex(assertion.client_data)];
  const [text, point] = [new TextDecoder().decode(client), fromHex(assertion.passkey).slice(0, -1)];
  return (
    passkeyAddress(assertion.passkey) === signer &&
    head.length >= HEAD_BYTES &&
    head.length + client.length <= MAX_ASSERTED_BYTES &&
    ((head[FLAGS_AT] ?? 0) & PRESENT_AND_VERIFIED) === PRESENT_AND_VERIFIED &&
    text.includes('"type":"webauthn.get"') &&
    text.includes(`"challenge":"${base64urlnopad.encode(message)}"`) &&
    p256.verify(fromHex(signature, 64), concatBytes(head, sha256(client)), point, { lowS: false })
  );
}
