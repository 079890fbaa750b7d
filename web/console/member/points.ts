// Reading a passkey's signature, and recovering its public key from that.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";

function parse({ signature }: AuthenticatorAssertionResponse) {
  return p256.Signature.fromBytes(new Uint8Array(signature), "der");
}

/** Its r and s. */
export function signatureOf({ response }: PublicKeyCredential): Uint8Array {
  return parse(response as AuthenticatorAssertionResponse).toBytes();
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
