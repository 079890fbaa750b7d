// A passkey and its browser in software.

import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { passkeyAddress, passkeyOf, type SigningKey } from "../client/index.ts";

/** `flags` are those of the authenticator data, and by default say that the user was verified. */
export function softPasskey(flags = 0b101): SigningKey {
  const secret = p256.utils.randomSecretKey();
  const passkey = passkeyOf(p256.getPublicKey(secret, false));
  const sign = async (message: Uint8Array) => {
    const head = Uint8Array.of(...sha256(utf8ToBytes("a.example")), flags, 0, 0, 0, 1);
    const challenge = Buffer.from(message).toString("base64url");
    const text = utf8ToBytes(JSON.stringify({ type: "webauthn.get", challenge }));
    const signature = bytesToHex(p256.sign(concatBytes(head, sha256(text)), secret));
    const data = { authenticator_data: bytesToHex(head), client_data: bytesToHex(text) };
    return { signature, assertion: { passkey, ...data } };
  };
  return { address: passkeyAddress(passkey), isPasskey: true, sign };
}
