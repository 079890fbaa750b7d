// The vectors that the Rust client checks too. Wherever an answer is null, the input is refused.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { inspect } from "node:util";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decodeValue } from "../client/abi.ts";
import * as mg from "../client/index.ts";
import { encodeAssertion } from "../client/passkey.ts";
import { ROOT } from "./devnet.ts";

interface Vectors {
  seed: string;
  addresses: [string, string | null][];
  amounts: [string, number, [string, string] | null][];
  values: [mg.Type, mg.Json, string | null][];
  transactions: {
    name: string;
    transaction: mg.Transaction;
    id: string;
    bytes: string;
    valid: boolean;
    contract: string;
  }[];
  geneses: [[mg.Genesis, string, number], ...[mg.Genesis, string, number][]];
  certificates: [string, mg.Certificate, boolean][];
  proofs: [string, mg.BalanceProof, boolean][];
  trusting: [string, mg.BalanceProof, string | null, boolean][];
}

const vectors: Vectors = JSON.parse(
  readFileSync(join(ROOT, "crates/client/tests/vectors/vectors.json"), "utf8"),
);
const key = new mg.Key(hexToBytes(vectors.seed));
const [[genesis]] = vectors.geneses;

function unlessRefused<T>(work: () => T): T | null {
  try {
    return work();
  } catch (error) {
    if (error instanceof mg.BadValue || error instanceof mg.BadProof) return null;
    throw error;
  }
}

test("text and values become the listed bytes", () => {
  for (const [text, bytes] of vectors.addresses) {
    assert.equal(
      unlessRefused(() => bytesToHex(mg.addressBytes(text))),
      bytes,
      text,
    );
  }
  for (const [coins, decimals, expected] of vectors.amounts) {
    const amount = unlessRefused(() => mg.parseCoins(coins, decimals));
    assert.deepEqual(amount && [amount, mg.formatCoins(amount, decimals)], expected, coins);
  }
  for (const [type, value, bytes] of vectors.values) {
    assert.equal(
      unlessRefused(() => bytesToHex(mg.encodeValue(type, value))),
      bytes,
      JSON.stringify([type, value]),
    );
  }
});

test("the bytes of each value are read as JSON that has the same bytes", () => {
  for (const [type, , bytes] of vectors.values) {
    if (bytes === null) continue;
    const value = decodeValue(type, hexToBytes(bytes));
    assert.equal(bytesToHex(mg.encodeValue(type, value)), bytes, JSON.stringify([type, value]));
  }
  const type: mg.Type = { tuple: ["i32", "i64", { enum: [{ name: "Open", type: "unit" }] }] };
  assert.deepEqual(decodeValue(type, hexToBytes(`${"ff".repeat(12)}00`)), [-1, "-1", "Open"]);
  assert.throws(() => decodeValue("u8", hexToBytes("0000")), /left over/);
  assert.throws(() => decodeValue({ list: "unit" }, hexToBytes("ffffffff")), /more items/);
});

test("a bad address is told its own fault", () => {
  const { address } = key;
  assert.throws(() => mg.addressBytes(`M${address.slice(1)}`), /mixes capitals/);
  assert.throws(() => mg.addressBytes(`${address.slice(0, -1)}o`), /none has "o"/);
  assert.throws(() => mg.addressBytes(address.slice(0, -1)), /61 letters/);
});

test("transactions have the listed bytes, ids and signatures", () => {
  for (const { name, transaction, id, bytes, valid, contract } of vectors.transactions) {
    const { signature, assertion } = transaction;
    const tail = assertion ? bytesToHex(encodeAssertion(assertion)) : "";
    const encoded = bytesToHex(mg.encodeBody(transaction)) + signature + tail;
    assert.deepEqual(
      [mg.transactionId(transaction), encoded, mg.isSigned(transaction)],
      [id, bytes, valid],
      name,
    );
    assert.equal(mg.contractAddress(transaction.sender, transaction.nonce), contract);
    if (valid && transaction.sender === key.address) {
      assert.deepEqual(mg.signBody(transaction, key), transaction, name);
    }
  }
});

test("a member's address follows from its guardian and its number", () => {
  const guard = vectors.transactions.find(({ transaction }) => transaction.action.type === "guard");
  assert.ok(guard?.transaction.action.type === "guard");
  const { sender, action } = guard.transaction;
  assert.equal(mg.memberAddress(action.motion.guardian, 0x01020304), sender);
  assert.deepEqual([sender, key.address].map(mg.memberNumber), [0x01020304, null]);
});

test("only the listed certificates and proofs hold", () => {
  for (const [genesis, hash, quorum] of vectors.geneses) {
    assert.deepEqual([mg.genesisHash(genesis), mg.finalQuorum(genesis)], [hash, quorum]);
  }
  for (const [name, certificate, valid] of vectors.certificates) {
    assert.equal(
      unlessRefused(() => mg.verifyCertificate(certificate, genesis)) !== null,
      valid,
      name,
    );
  }
  for (const [name, claim, committee, valid] of vectors.trusting) {
    const verify = () => mg.verifyBalance(claim, claim.address, genesis, committee ?? undefined);
    assert.equal(unlessRefused(verify)?.balance, valid ? claim.balance : undefined, name);
  }
  for (const [name, claim, valid] of vectors.proofs) {
    const verified = unlessRefused(() => mg.verifyBalance(claim, claim.address, genesis));
    assert.equal(verified?.balance, valid ? claim.balance : undefined, name);
  }
});

test("no change of one byte makes a proof show another balance", () => {
  const [, claim] = vectors.proofs.find(([name]) => name.includes("just landed")) ?? assert.fail();
  const bytes = hexToBytes(claim.proof);
  for (let at = 0; at < bytes.length; at += 13) {
    const proof = bytesToHex(bytes.map((byte, index) => (index === at ? byte ^ 1 : byte)));
    assert.throws(() => mg.verifyBalance({ ...claim, proof }, claim.address, genesis), mg.BadProof);
  }
});

test("a key shows its seed only in its file, and a changed file is noticed", () => {
  const fresh = mg.Key.generate();
  const { seed } = JSON.parse(fresh.toFile());
  assert.equal(mg.Key.fromFile(fresh.toFile()).address, fresh.address);
  assert.equal(JSON.stringify(fresh), JSON.stringify({ address: fresh.address }));
  assert.doesNotMatch(inspect(fresh, { showHidden: true }), /seed/);
  assert.throws(
    () => mg.Key.fromFile(fresh.toFile().replace(seed, vectors.seed)),
    /does not match/,
  );
  assert.throws(() => mg.Key.fromFile(seed), /not a key file/);
});

test("signers that share a key make distinct transactions of one action", () => {
  const sign = () => new mg.Signer(mg.chainId(genesis), key).sign({ type: "cancel", nonce: 0 });
  const nonces = new Set(Array.from({ length: 50 }, () => Number(sign().nonce)));
  assert.equal(nonces.size, 50);
  assert.ok([...nonces].every((nonce) => nonce % 256 === 0 && nonce >= 2 ** 32 && nonce < 2 ** 52));
});

test("like payments of signers that drew one word are two transactions", () => {
  const pay = { type: "transfer", to: key.address, amount: "1" } as const;
  const sign = () => new mg.Signer(mg.chainId(genesis), key).sign(pay);
  const [one, other] = [sign(), sign()];
  assert.notEqual(mg.transactionId(one), mg.transactionId({ ...other, nonce: one.nonce }));
});

test("a negative amount, as in an account's history, keeps its sign in front", () => {
  const coins = ["-55", "-1500000"].map((amount) => mg.formatCoins(amount, 6));
  assert.deepEqual(coins, ["-0.000055", "-1.500000"]);
});
