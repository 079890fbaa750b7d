// Reading a passkey's signature, recovering its public key from that, and judging it as a node would.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../../client/api.ts";
import { type Asserted, asserts, passkeyAddress } from "../../client/passkey.ts";

function parse({ signature }: AuthenticatorAssertionResponse) {
  return p256.Signature.fromBytes(new Uint8Array(signature), "der");
}

/** The signature of `message` by `passkey`, if a node would take it. */
export function acceptable(
  used: PublicKeyCredential,
  passkey: Hex,
  message: Uint8Array,
): Asserted | null {
  const response = used.response as AuthenticatorAssertionResponse;
  const hex = (buffer: ArrayBuffer) => bytesToHex(new Uint8Array(buffer));
  const [authenticator_data, client_data] = [
    hex(response.authenticatorData),
    hex(response.clientDataJSON),
  ];
  const signature = bytesToHex(parse(response).toBytes());
  const asserted = { signature, assertion: { passkey, authenticator_data, client_data } };
  return asserts(passkeyAddress(passkey), message, asserted) ? asserted : null;
}

/** The two public keys that can have made a signature on P-256. A signature of another kind gives none. */
export function pointsOf({ response }: PublicKeyCredential): Uint8Array[] {
  const { authenticatorData, clientDataJSON } = response as AuthenticatorAssertionResponse;
  const signed = sha256(
    concatBytes(new Uint8Array(authenticatorData), sha256(new Uint8Array(clientDataJSON))),
  );
  try {
    const parsed = parse(response as AuthenticatorAssertionResponse);
    return [0, 1].map((bit) => parsed.addRecoveryBit(bit).recoverPublicKey(signed).toBytes(false));
  } catch {
    return [];
  }
}
