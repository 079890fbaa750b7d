// The client when its node dies, is paused or is cut off. Nodes 1 and up follow the one producer.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import * as mg from "../client/index.ts";
import { Devnet, PATIENCE_MS, until } from "./devnet.ts";
import { laggard } from "./laggard.ts";
import { freePort, gateway } from "./proxies.ts";

const net = await Devnet.start(1, "--followers", "2");
after(() => net.stop());

const PATIENT = { patienceMs: PATIENCE_MS };
const follower = net.node(1).api;
const transferTo = (to: string) => net.signer.sign({ type: "transfer", to, amount: "5" });

/** Sends a payment, which must land once and be seen by the same client. */
async function pays(client: mg.Client): Promise<void> {
  const to = mg.Key.generate().address;
  assert.equal((await client.send(transferTo(to))).status, "succeeded");
  assert.equal((await client.account(to)).balance, "5");
}

test("a dead node is passed over, in a list or in a text with commas", async () => {
  const dead = `http://127.0.0.1:${await freePort()}`;
  await pays(new mg.Client([dead, net.api], PATIENT));
  await pays(new mg.Client(`${dead}, ${dead},${net.api}`, PATIENT));
});

test("a paused node is left long before its request would time out, and not asked again", async (t) => {
  let asked = 0;
  const counted = await gateway(t, ({ url }, forward) => {
    asked += Number(url?.startsWith("/v1/accounts"));
    return forward(follower);
  });
  const client = new mg.Client([counted, net.api], PATIENT);
  await net.pausing([1], async () => {
    await client.status(AbortSignal.timeout(8_000));
    await pays(client);
  });
  assert.equal(asked, 0);
});

for (const [fault, signal] of [
  ["cut off", null],
  ["paused", "SIGSTOP"],
  ["killed", "SIGKILL"],
] as const) {
  test(`a payment that only one node holds lands once when that node is ${fault}`, async (t) => {
    const { net, api, follower, cut, stop } = await laggard();
    t.after(stop);
    const watched = await gateway(t, async ({ method }, forward) => {
      if (method === "POST") cut();
      const reply = await forward(api);
      if (method === "POST" && signal) follower.kill(signal);
      return reply;
    });
    const [client, to] = [new mg.Client([watched, net.api], PATIENT), mg.Key.generate().address];
    const info = await client.send(net.signer.sign({ type: "transfer", to, amount: "5" }));
    assert.deepEqual([info.status, (await client.account(to)).balance], ["succeeded", "5"]);
  });
}

test("a node of another chain is not believed", async (t) => {
  const other = await Devnet.start(1);
  t.after(() => other.stop());
  const client = new mg.Client([follower, other.api, net.api], PATIENT);
  await until(() => client.account(net.signer.address));
  await net.pausing([1], () => pays(client));
});

test("with one node that is cut off, it reads nothing stale and gives up with the reason", async () => {
  const client = new mg.Client(follower, { patienceMs: 1_000 });
  const call = net.signer.sign({ type: "cancel", nonce: 7 });
  await until(async () => (await client.status()).ready);
  await net.pausing([0], async () => {
    const { reason } = await until(async () => {
      const status = await client.status();
      return status.stale ? status : null;
    });
    assert.ok(reason);
    await assert.rejects(client.account(net.signer.address), { code: "not_ready" });
    await assert.rejects(client.transaction("00".repeat(32)), { code: "not_ready" });
    const error = await client.send(call).catch((error) => error);
    assert.deepEqual([error.name, error.cause.code], ["OutcomeUnknown", "not_ready"]);
    assert.ok(error.message.includes(error.cause.message));
    const showing = new mg.Client(client, { allowStale: true });
    assert.notEqual((await showing.account(net.signer.address)).balance, "0");
  });
  assert.equal((await net.client.send(call)).status, "succeeded");
});

test("with one node that is paused, it gives up and says that the node is silent", async () => {
  const sending = () =>
    new mg.Client(follower, { patienceMs: 0 }).send(transferTo(net.signer.address));
  await net.pausing([1], () =>
    assert.rejects(sending(), { name: "OutcomeUnknown", message: /silent for 10 s/ }),
  );
});
