// Transactions: their encoding, ids and signatures, and the choice of nonces.

import { bytesToHex, concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { addressBytes } from "./address.ts";
import type {
  Action,
  Address,
  Amount,
  Body,
  Call,
  ChainInfo,
  Conditions,
  Hex,
  Tokens,
  Transaction,
  Upgrade,
  Whole,
} from "./api.ts";
import * as borsh from "./borsh.ts";
import { copy } from "./copy.ts";
import { BadValue } from "./errors.ts";
import { holds, type Key, type SigningKey, statement, witness } from "./key.ts";
import { encodeKeyChange, encodeMotion, invites } from "./members.ts";
import { asserts, PASSKEY_UNITS } from "./passkey.ts";

export const NONCES_PER_WORD = 256;
const NONCE_WORD_UNITS = 12;
const BYTES_PER_UNIT = 4;
const SIGNATURE_BYTES = 64;
/** The chain, the sender, the nonce, no expiry, and the signature. */
const ENVELOPE_BYTES = 16 + 32 + 8 + 1 + SIGNATURE_BYTES;
const SALT_BYTES = 8;
const KEY_BYTES = 32;
const PRICE_BYTES = 8;
/** Above those who count from zero, and far enough below 2^53 to stay exact. */
const FIRST_NONCES = { start: 2 ** 32, end: 2 ** 52 };
/** Salts lie from here to twice this: as times, between the years 6000 and 11000. */
export const FIRST_SALT = 2 ** 47;

function encodeCall(call: Call | Upgrade): borsh.Bytes {
  return concatBytes(
    addressBytes(call.contract),
    borsh.string(call.method),
    borsh.sized(borsh.fromHex(call.input)),
    borsh.integer("u128", call.value),
    borsh.integer("u64", call.max_units),
    borsh.integer("u128", call.tip),
  );
}

function encodeTokens({ token, amount }: Tokens): borsh.Bytes {
  return concatBytes(addressBytes(token), borsh.integer("u128", amount));
}

/** The sender's tokens that an action moves. */
export function tokensOf(action: Action): Tokens | undefined {
  if (action.type === "transfer_token") return action;
  return action.type === "call" ? action.tokens : undefined;
}

function encodeAction(action: Action): borsh.Bytes {
  const { fromHex, integer, list, option, sized, variant } = borsh;
  switch (action.type) {
    case "transfer": {
      const terms = [addressBytes(action.to), integer("u128", action.amount)];
      if (action.memo === undefined) return variant(0, ...terms);
      return variant(16, ...terms, borsh.string(action.memo));
    }
    case "transfer_token":
      return variant(
        64,
        addressBytes(action.to),
        encodeTokens(action),
        option(action.memo, borsh.string),
      );
    case "keys":
      return variant(17, encodeKeyChange(action.change));
    case "guard":
      return variant(
        18,
        encodeMotion(action.motion),
        option(action.approval, (count) => integer("u32", count)),
      );
    case "deploy":
      return variant(
        action.upgradable ? 48 : 1,
        sized(fromHex(action.code)),
        list(action.reads, addressBytes),
      );
    case "upgrade":
      return variant(
        49,
        encodeCall(action),
        fromHex(action.replaces, 32),
        sized(fromHex(action.code)),
        option(action.max_memory_mib, (mib) => integer("u16", mib)),
      );
    case "approve_upgrade":
      return variant(
        51,
        addressBytes(action.contract),
        option(action.digest, (digest) => fromHex(digest, 32)),
      );
    case "call":
      if (action.tokens) {
        const memory = option(action.max_memory_mib, (mib) => integer("u16", mib));
        return variant(65, encodeCall(action), encodeTokens(action.tokens), memory);
      }
      return action.max_memory_mib == null
        ? variant(2, encodeCall(action))
        : variant(50, encodeCall(action), integer("u16", action.max_memory_mib));
    case "cancel":
      return variant(3, integer("u64", action.nonce));
    case "top_up":
      return variant(
        4,
        integer("u64", action.nonce),
        integer("u64", action.max_units),
        integer("u128", action.tip),
      );
    case "stop":
      return variant(5, addressBytes(action.contract), fromHex(action.computation, 32));
    case "reserve":
      return variant(6, list(action.contracts, addressBytes));
    case "unreserve":
      return variant(7, addressBytes(action.contract));
    case "set_authority":
      return variant(8, addressBytes(action.contract), option(action.authority, addressBytes));
    case "change":
      throw new BadValue("this client signs no change of the chain: use `marrowgate chain`");
  }
}

/** The borsh form of a transaction, without the signature that follows it. */
export function encodeBody(body: Body): borsh.Bytes {
  const { expires, key, basis, max_price } = body;
  const optional = [
    expires != null && borsh.integer("u64", expires),
    key && addressBytes(key),
    basis &&
      concatBytes(
        borsh.integer("u32", basis.turn),
        borsh.integer("u64", basis.term),
        borsh.integer("u32", basis.version),
      ),
    max_price != null && borsh.integer("u64", max_price),
    body.assertion && new Uint8Array(),
  ];
  return concatBytes(
    borsh.fromHex(body.chain, 16),
    addressBytes(body.sender),
    borsh.integer("u64", body.nonce),
    Uint8Array.of(optional.reduce((form, field, bit) => (field ? form | (1 << bit) : form), 0)),
    ...optional.flatMap((field) => (field ? [field] : [])),
    encodeAction(body.action),
  );
}

export function transactionId(body: Body): Hex {
  return bytesToHex(borsh.digest("txid", encodeBody(body)));
}

/** The contract whose authority decides, if the action is an order: an upgrade, a stop or an approval. */
export function orderedIn(action: Action): Address | null {
  switch (action.type) {
    case "upgrade":
    case "stop":
      return action.contract;
    case "approve_upgrade":
      return action.digest === null ? null : action.contract;
    case "guard":
      return action.approval === null ? null : action.motion.guardian;
    default:
      return null;
  }
}

/** Whether it is a change of keys that names its key's turn, from rules 7 on. */
export function namesKeyTurn(action: Action): boolean {
  return action.type === "keys" && !["claim", "drop", "object"].includes(action.change.type);
}

function pays(action: Action): boolean {
  const hasValue = action.type === "call" && BigInt(action.value) > 0n;
  return action.type === "transfer" || hasValue || !!tokensOf(action);
}

function sizeUnits(bytes: number, byPasskey: boolean): number {
  return Math.ceil(bytes / BYTES_PER_UNIT) + (byPasskey ? PASSKEY_UNITS : 0);
}

/** The most that a signer's call can cost. A node refuses it from a sender who has less. */
export function maxFee(
  call: Call,
  unitPrice: Amount,
  isMember = false,
  hasMaxPrice = false,
  byPasskey = false,
): Amount {
  const bytes =
    ENVELOPE_BYTES +
    (pays(call) ? SALT_BYTES : 0) +
    (isMember ? KEY_BYTES : 0) +
    (hasMaxPrice ? PRICE_BYTES : 0) +
    encodeAction(call).length;
  const size = sizeUnits(bytes, byPasskey);
  return `${BigInt(size + NONCE_WORD_UNITS) * BigInt(unitPrice) + prepaid(call, unitPrice)}`;
}

/** What a sender must hold for a node to take anything but a cancel, if a sponsor pays up to `sponsorship`. */
export function leastBalance(
  body: Body,
  unitPrice: Amount,
  opensWord: boolean,
  sponsorship = 0n,
): bigint {
  const { action } = body;
  const size = sizeUnits(encodeBody(body).length + SIGNATURE_BYTES, !!body.assertion);
  const fee = BigInt(size + (opensWord ? NONCE_WORD_UNITS : 0)) * BigInt(unitPrice);
  const isCall = action.type === "call" || action.type === "upgrade";
  const fees = fee + (isCall ? prepaid(action, unitPrice) : 0n);
  const value = isCall ? action.value : action.type === "transfer" ? action.amount : 0;
  return (fees > sponsorship ? fees : 0n) + BigInt(value);
}

function prepaid(call: Call | Upgrade, unitPrice: Amount): bigint {
  return BigInt(call.max_units) * (BigInt(unitPrice) + BigInt(call.tip));
}

function message(body: Body): borsh.Bytes {
  return statement("marrowgate.tx", borsh.fromHex(transactionId(body)));
}

export function signBody(body: Body, key: Key): Transaction {
  return { ...body, signature: key.sign(message(body)) };
}

/** Whether a node would accept the signature. */
export function isSigned(transaction: Transaction): boolean {
  const { chain, sender, key = sender, action, signature, assertion } = transaction;
  const claim = action.type === "keys" && action.change.type === "claim" ? action.change : null;
  const isOwn = assertion
    ? asserts(key, message(transaction), { signature, assertion })
    : holds(key, message(transaction), signature);
  return isOwn && (!claim || invites(chain, claim, sender, key));
}

/** A u64 as the API writes it. It refuses a number that JavaScript has already rounded. */
function whole(value: Whole | bigint): Whole {
  const exact = new borsh.Reader(borsh.integer("u64", value)).unsigned(8);
  return exact > Number.MAX_SAFE_INTEGER ? `${exact}` : Number(exact);
}

function randomBetween(start: number, end: number): number {
  return start + Number(new borsh.Reader(randomBytes(8)).unsigned(8) % BigInt(end - start));
}

/** The nonce for something that must be done at most once, on any number of devices. */
export function nonceOf(name: string): number {
  const draw = new borsh.Reader(borsh.digest("once", borsh.string(name))).unsigned(8);
  return FIRST_NONCES.start + Number(draw % BigInt(FIRST_NONCES.end - FIRST_NONCES.start));
}

export function randomWord(): number {
  const nonce = randomBetween(FIRST_NONCES.start, FIRST_NONCES.end);
  return nonce - (nonce % NONCES_PER_WORD);
}

/**
 * Signs with one key. It counts nonces up from a random word, so that two programs or tabs that
 * share the key do not pick the same ones. If they do, a random expiry after the year 6000, its
 * salt, keeps two like payments from being one transaction: one of them fails, and says so.
 */
export class Signer<K extends SigningKey = Key> {
  readonly #chain: Hex;
  readonly #key: K;
  #account: Address | undefined;
  readonly #salt: number | null;
  #nonce: bigint;
  #maxPrice: Amount | undefined;

  /** A `firstNonce` is for a key's only user, who needs no salt. */
  constructor(
    chain: Hex,
    key: K,
    firstNonce?: Whole | bigint,
    isSalted = firstNonce === undefined,
  ) {
    this.#chain = chain;
    this.#key = key;
    this.#salt = isSalted ? randomBetween(FIRST_SALT, 2 * FIRST_SALT) : null;
    this.#nonce = BigInt(whole(firstNonce ?? randomWord()));
  }

  /** The address of its key, which differs from its own if it signs for a member's account. */
  get keyAddress(): Address {
    return this.#key.address;
  }

  /** From now on it signs for a member's account that has its key among its keys. */
  forAccount(account: Address): this {
    this.#account = account === this.#key.address ? undefined : account;
    return this;
  }

  /** From now on, what it signs fails at a higher unit price than this. `maxPrice` gives one. */
  limitPrice(maxPrice: Amount | undefined): this {
    this.#maxPrice = maxPrice;
    return this;
  }

  /** The account for which it signs. */
  get address(): Address {
    return this.#account ?? this.#key.address;
  }

  /** `expires` is the latest time, in milliseconds since 1970, at which a block may first hold it. */
  sign(
    this: Signer<Key>,
    action: Action,
    expires: Whole | bigint | null = null,
    conditions: Conditions = {},
  ): Transaction {
    return signBody(this.#body(action, expires, conditions), this.#key);
  }

  /** The same with any kind of key. */
  async signAsync(
    action: Action,
    expires: Whole | bigint | null = null,
    conditions: Conditions = {},
  ): Promise<Transaction> {
    const body = this.#body(action, expires, conditions);
    if (this.#key.isPasskey)
      body.assertion = { passkey: "", authenticator_data: "", client_data: "" };
    return { ...body, ...(await witness(this.#key, message(body))) };
  }

  #body(action: Action, expires: Whole | bigint | null, conditions: Conditions): Body {
    return {
      chain: this.#chain,
      sender: this.address,
      nonce: whole(this.#nonce++),
      expires: expires !== null ? whole(expires) : pays(action) ? this.#salt : null,
      ...(this.#account ? { key: this.#key.address } : {}),
      ...(this.#maxPrice === undefined ? {} : { max_price: this.#maxPrice }),
      ...copy(conditions),
      action: copy(action),
    };
  }
}

/**
 * The highest unit price that is in force, decided or proposed. A transaction pays the price of the
 * block that holds it, and any of these may have taken effect by then.
 */
export function highestUnitPrice({ params, changes, proposals }: ChainInfo): Amount {
  return [...changes.filter((it) => it.first_height === null), ...proposals]
    .flatMap(({ change }) => ("params" in change ? [change.params.unit_price] : []))
    .reduce((most, it) => (BigInt(it) > BigInt(most) ? it : most), params.unit_price);
}

/** The price to sign so that a fee at `highestUnitPrice` is never passed, unless the rules have none. */
export function maxPrice(chain: ChainInfo): Amount | undefined {
  return chain.rules >= 6 ? highestUnitPrice(chain) : undefined;
}
