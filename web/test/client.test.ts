// The client against a real node.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as mg from "../client/index.ts";
import { crowd, Devnet, endless, PATIENCE_MS, until } from "./devnet.ts";

const net = await Devnet.start(1);
const { client, signer } = net;
const genesis = await client.genesis();
after(() => net.stop());

test("the chain's time is read from one block, which a thin link soon delivers", async (t) => {
  await until(async () => (await client.activity()).blocks.length > 1);
  const [real, counts] = [fetch, [] as number[]];
  t.mock.method(globalThis, "fetch", async (url: URL, request: RequestInit) => {
    const reply = await real(url, request);
    const { blocks } = await reply.clone().json();
    if (blocks) counts.push(blocks.length);
    return reply;
  });
  await client.time();
  assert.deepEqual(counts, [1]);
});

test("a transfer becomes final once, however often it is sent, and its balance is proven", async () => {
  const to = mg.Key.generate().address;
  const transfer = signer.sign({ type: "transfer", to, amount: mg.parseCoins("12.50", 6) });
  const info = await client.send(transfer);
  assert.deepEqual([info.status, info.final], ["succeeded", true]);
  assert.equal((await client.send(transfer)).ended_height, info.ended_height);
  assert.deepEqual((await client.signedTransaction(info.id)).transaction, transfer);
  assert.equal((await client.verifiedBalance(to, genesis)).balance, "12500000");
  await assert.rejects(client.verifiedBalance(to, { ...genesis, name: "other" }), mg.BadProof);
  const counted = await until(async () => {
    const { blocks } = await client.activity();
    return blocks.find(
      (block) => block.height === info.ended_height && block.final_after_ms !== null,
    );
  });
  const block = await client.block(counted.height);
  assert.deepEqual(
    [block.transactions, counted.transactions, counted.time],
    [[info.id], 1, block.time],
  );
});

test("a refusal names its cause", async () => {
  const action = { type: "transfer", to: signer.address, amount: "1" } as const;
  const pauper = await client.signer(mg.Key.generate());
  await assert.rejects(client.send(pauper.sign(action)), { name: "Refused", code: "cannot_pay" });
  await assert.rejects(client.send({ ...signer.sign(action), expires: 2 ** 50 }), {
    code: "bad_signature",
  });
  await assert.rejects(client.account("../status"), mg.BadValue);
  assert.equal(await client.transaction("00".repeat(32)), null);
  assert.equal(await client.contract(signer.address), null);
});

test("numbers from 2^53 up survive both ways, and rounded ones are refused", async () => {
  const [key, load] = [await net.user("1"), await net.deployLoad()];
  const high = new mg.Signer(mg.chainId(genesis), key, 2 ** 53 - 1);
  const never = `${2n ** 64n - 1n}`;
  for (const nonce of [2 ** 53 - 1, "9007199254740992", "9007199254740993"]) {
    const transfer = high.sign({ type: "transfer", to: signer.address, amount: "1" }, never);
    const info = await client.send(transfer);
    assert.deepEqual([transfer.nonce, info.nonce, info.status], [nonce, nonce, "succeeded"]);
    assert.deepEqual((await client.signedTransaction(info.id)).transaction, transfer);
  }
  const long = high.sign(load.call("churn", { seed: 1, heap_bytes: 4096, spin: 100 }, 900_000));
  const id = await client.submit(long);
  const { nonce } = await until(() => client.transaction(id));
  await client.send(high.sign({ type: "cancel", nonce }));
  assert.equal((await client.wait(id)).status, "failed");
  assert.equal(
    (await client.send(high.sign({ type: "cancel", nonce }))).failure?.code,
    "nothing_to_cancel",
  );
  assert.throws(() => new mg.Signer(mg.chainId(genesis), key, 2 ** 53), mg.BadValue);
  await assert.rejects(load.simulate(key.address, "churn", { seed: 2 ** 60 }), mg.BadValue);
});

test("no transfer goes where the money could never leave", async () => {
  const fund = await net.createTreasury(crowd(2));
  const { register, ballotBox } = (await mg.Treasury.open(client, fund)) ?? assert.fail();
  for (const [to, message] of [
    [mg.addressOf(new Uint8Array(32)), /no key can spend/],
    [register.info.address, /a treasury's register/],
    [ballotBox.info.address, /a treasury's ballots/],
  ] as const) {
    const transfer = signer.sign({ type: "transfer", to, amount: "5" });
    const signal = AbortSignal.abort();
    await assert.rejects(client.send(transfer, { signal }));
    await assert.rejects(client.send(transfer), { name: "BadValue", message });
    assert.equal(await client.transaction(mg.transactionId(transfer)), null);
  }
  assert.equal((await net.send({ type: "transfer", to: fund, amount: "5" })).status, "succeeded");
});

test("a call's most fee is exactly what its sender must hold", async () => {
  const [load, payer] = [await net.deployLoad(), await client.signer(mg.Key.generate())];
  const call = load.call("count", {}, 1000, { tip: "3" });
  const short = BigInt(mg.maxFee(call, genesis.params.unit_price)) - 1n;
  await net.send({ type: "transfer", to: payer.address, amount: `${short}` });
  await assert.rejects(client.send(payer.sign(call)), { code: "cannot_pay" });
  await net.send({ type: "transfer", to: payer.address, amount: "1" });
  assert.equal((await client.send(payer.sign(call))).status, "succeeded");
});

test("a call waits behind a computation, and a time-out leaves its outcome unknown", async () => {
  const load = await net.deployLoad();
  assert.throws(() => load.call("churn", { sead: 1 }, 1), /no field "sead"/);
  const long = signer.sign(endless(load));
  const behind = await client.submit(long);
  await until(async () => (await client.transaction(behind))?.progress);
  const count = signer.sign((await load.prepare(signer.address, "count")).action);
  const [id, giveUp] = [mg.transactionId(count), new AbortController()];
  const onProgress = ({ waiting }: mg.TransactionInfo) =>
    waiting?.behind === behind && giveUp.abort();
  await assert.rejects(client.send(count, { onProgress, signal: giveUp.signal }), {
    name: "OutcomeUnknown",
    id,
  });
  await net.send({ type: "cancel", nonce: long.nonce });
  assert.equal((await client.wait(id)).result, "1");
  assert.equal(await load.view("counter"), "1");
  assert.equal((await client.wait(behind)).status, "failed");
  assert.deepEqual((await client.signedTransaction(behind)).args, {
    seed: "1",
    heap_bytes: 4096,
    spin: 100,
    writes: null,
  });
});

test("a node that falls silent leaves the outcome unknown, and resending settles it", async () => {
  const to = mg.Key.generate().address;
  const transfer = signer.sign({ type: "transfer", to, amount: "5" });
  await net.pausing([0], () =>
    assert.rejects(client.send(transfer, { signal: AbortSignal.timeout(300) }), mg.OutcomeUnknown),
  );
  await client.send(transfer);
  assert.equal((await client.account(to)).balance, "5");
});

test("a wait sends again what a node has acknowledged and lost", async (t) => {
  const transfer = signer.sign({ type: "transfer", to: mg.Key.generate().address, amount: "1" });
  const id = mg.transactionId(transfer);
  const real = globalThis.fetch;
  let posts = 0;
  t.mock.method(globalThis, "fetch", (url: string, init?: RequestInit) =>
    init?.method === "POST" && ++posts === 1
      ? Response.json({ transactions: [{ id, verdict: "accepted", holders: 1 }] })
      : real(url, init),
  );
  assert.equal(await client.submit(transfer), id);
  const { status } = await client.wait(id, { signal: AbortSignal.timeout(PATIENCE_MS) });
  assert.deepEqual([status, posts], ["succeeded", 2]);
});

test("a member's proven balance is nothing or the whole share, all through a payout", async () => {
  const members = crowd(20_000);
  const fund = await net.createTreasury(members);
  const treasury = (await mg.Treasury.open(client, fund)) ?? assert.fail();
  const total = members.reduce((sum, [, , shares]) => sum + BigInt(shares), 0n);
  // Members are paid in the order of their addresses, so the first is staged for the longest.
  const first = (await treasury.register.view<{ items: [mg.Member] }>("members", { limit: 1 }))
    .items[0];
  const share = `${(1_000_000_000n * BigInt(first.shares)) / total}`;
  const paying = net.run("treasury", "dividend", fund, "1000", "--id", "q1");
  const seen: mg.VerifiedBalance[] = [];
  await until(async () => {
    seen.push(await client.verifiedBalance(first.address, genesis));
    return seen.at(-1)?.balance !== "0";
  });
  const landing = Number((await paying).ended_height);
  for (const { height, balance } of seen) assert.equal(balance, height < landing ? "0" : share);
  const [line] = await treasury.statement({ Id: first.id });
  assert.deepEqual([line?.row?.member, line?.row?.amount], [first, share]);
  await assert.rejects(treasury.prepareVote(first.address, "none", 0), mg.WouldFail);
});
