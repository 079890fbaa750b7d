// Passes: what a member shows a gateway to read their own account. One moves no money.

import { bytesToHex, concatBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type { Address, Hex } from "./api.ts";
import { digest, fromHex, integer, option, string } from "./borsh.ts";
import { type SigningKey, statement, witness } from "./key.ts";
import { encodeAssertion } from "./passkey.ts";

export const PASS_MS = 15 * 60_000;

/** That an inviter has signed for a one-time key. */
export interface Invited {
  inviter: Address;
  invitation: Hex;
}

export interface PassTerms {
  chain: Hex;
  /** The gateway's, such as `https://members.example`. */
  origin: string;
  account: Address;
  /** By the gateway's clock. */
  expires: number;
  invited?: Invited;
}

export async function signPass(key: SigningKey, terms: PassTerms): Promise<Hex> {
  const [account, expires] = [addressBytes(terms.account), integer("u64", terms.expires)];
  const signed = digest("sign", fromHex(terms.chain, 16), string(terms.origin), account, expires);
  const { signature, assertion } = await witness(key, statement("marrowgate.pass", signed));
  const invited = option(terms.invited, ({ inviter, invitation }) =>
    concatBytes(addressBytes(inviter), fromHex(invitation, 64)),
  );
  const proof = [fromHex(signature, 64), option(assertion, encodeAssertion)];
  return bytesToHex(concatBytes(account, addressBytes(key.address), expires, invited, ...proof));
}

/** The passes that a client shows. While a key is being claimed or replaced, only one of them works. */
export class Passes {
  #all: readonly Hex[] = [];
  #working: Hex | undefined;

  set(all: readonly Hex[]): void {
    this.#all = [...all];
    if (this.#working && !all.includes(this.#working)) this.#working = undefined;
  }

  /**
   * Makes a request with each in turn, until the gateway asks for no other. If it refuses all, the reply
   * is that to the first of them, and not to whichever was tried last.
   */
  async show<T extends { headers: Headers }>(send: (pass?: Hex) => Promise<T>): Promise<T> {
    const [first] = this.#all;
    const order = [...new Set([...(this.#working ? [this.#working] : []), ...this.#all])];
    let refusal: T | undefined;
    for (;;) {
      const pass = order.shift();
      const reply = await send(pass);
      if (reply.headers.get("www-authenticate") !== "marrowgate-pass") {
        if (pass && this.#all.includes(pass)) this.#working = pass;
        return reply;
      }
      if (pass === first) refusal = reply;
      if (order.length === 0) return refusal ?? reply;
    }
  }
}
