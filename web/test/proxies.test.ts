// The client through gateways, balancers and nginx, in front of real nodes.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { after, test } from "node:test";
import { inspect, promisify } from "node:util";
import * as mg from "../client/index.ts";
import { Devnet, PATIENCE_MS } from "./devnet.ts";
import { freePort, gateway, nginx } from "./proxies.ts";

const net = await Devnet.start(1, "--followers", "1");
after(() => net.stop());

const PATIENT = { patienceMs: PATIENCE_MS };
const PASS = `location / { proxy_pass ${net.api}; }`;
const SECRET = "s3cret";

function payment(signer = net.signer) {
  const to = mg.Key.generate().address;
  const transfer = signer.sign({ type: "transfer", to, amount: "5" });
  const received = async () => (await new mg.Client(net.api, PATIENT).account(to)).balance;
  return { to, transfer, received };
}

const GATEWAY_REPLIES: [number, string][] = [
  [504, '{"code":504,"message":"upstream timed out"}'],
  [502, '{"code":"bad_request","message":"upstream closed"}'],
  [400, '{"code":"upstream_error","message":"no reply"}'],
  [404, '{"code":"not_found","message":"no upstream"}'],
  [503, "<html>Service Unavailable</html>"],
  [200, '{"queued":true}'],
  [200, "null"],
];

test("whatever a gateway says after passing a payment on, it is never refused", async (t) => {
  for (const [status, text] of GATEWAY_REPLIES) {
    let broken = true;
    const url = await gateway(t, async ({ method }, forward) => {
      const reply = await forward(net.api);
      return broken && method === "POST" ? new Response(text, { status }) : reply;
    });
    const [client, { transfer, received }] = [new mg.Client(url, { patienceMs: 1_000 }), payment()];
    const id = mg.transactionId(transfer);
    await assert.rejects(client.send(transfer), { name: "OutcomeUnknown", id }, text);
    broken = false;
    assert.equal((await new mg.Client(client, PATIENT).send(transfer)).status, "succeeded");
    assert.equal(await received(), "5");
  }
});

test("a gateway's one time-out is ridden out", async (t) => {
  let failures = 1;
  const url = await gateway(t, async ({ method }, forward) => {
    const reply = await forward(net.api);
    return method === "POST" && failures-- > 0
      ? Response.json({ code: 504 }, { status: 504 })
      : reply;
  });
  const { transfer, received } = payment();
  assert.equal((await new mg.Client(url, PATIENT).send(transfer)).status, "succeeded");
  assert.equal(await received(), "5");
});

test("a refusal that leaves room for an earlier copy is an unknown outcome", async (t) => {
  for (const [code, status] of [
    ["cannot_pay", 422],
    ["history_unavailable", 410],
    ["busy", 429],
  ] as const) {
    let posts = 0;
    const url = await gateway(t, async ({ method }, forward) => {
      const reply = await forward(net.api);
      if (method !== "POST") return reply;
      if (code === "cannot_pay" && posts++ === 0) throw new Error("the reply is lost");
      return Response.json({ code, message: "no" }, { status });
    });
    const [client, { transfer }] = [new mg.Client(url, { patienceMs: 2_000 }), payment()];
    await assert.rejects(client.submit(transfer), mg.OutcomeUnknown, code);
    await assert.rejects(client.at("confirmed").submit(transfer), mg.OutcomeUnknown, code);
  }
});

test("a sender who cannot pay is refused before anything is sent, and never after", async (t) => {
  let posts = 0;
  const url = await gateway(t, async ({ method }, forward) => {
    const reply = await forward(net.api);
    if (method !== "POST") return reply;
    posts += 1;
    return Response.json({ code: "cannot_pay", message: "a second node says" }, { status: 422 });
  });
  const client = new mg.Client(url, PATIENT);
  const poor = payment(await client.signer(mg.Key.generate()));
  await assert.rejects(client.send(poor.transfer), { name: "Refused", code: "cannot_pay" });
  assert.equal(posts, 0);
  await assert.rejects(client.send(payment().transfer), mg.OutcomeUnknown);
});

test("the chain's time comes from a current node, whatever a status says", async (t) => {
  let stale = true;
  const url = await gateway(t, async ({ url }, forward) =>
    url?.startsWith("/v1/status")
      ? Response.json({ stale, confirmed: { time: 1 } })
      : forward(net.api),
  );
  const before = await net.client.time();
  for (stale of [true, false]) assert.ok((await new mg.Client(url, PATIENT).time()) >= before);
});

test("behind a round-robin balancer each payment lands once, and the next read sees it", async (t) => {
  const hosts = [0, 1].map((index) => `server ${new URL(net.node(index).api).host};`).join(" ");
  const http = `upstream both { ${hosts} }`;
  const { host } = await nginx(t, net, { http, server: "location / { proxy_pass http://both; }" });
  const client = new mg.Client(`http://${host}`, PATIENT);
  for (let turn = 0; turn < 6; turn++) {
    const key = mg.Key.generate();
    await client.send(net.signer.sign({ type: "transfer", to: key.address, amount: "1000" }));
    const { to, transfer } = payment(await client.signer(key));
    const info = await (turn % 2
      ? client.send(transfer)
      : client.wait(await client.submit(transfer)));
    assert.equal(info.status, "succeeded");
    for (const _node of [0, 1]) assert.equal((await client.account(to)).balance, "5");
  }
});

test("a node that wakes behind a balancer gives no answer from before what was seen", async (t) => {
  let behind = net.api;
  const client = new mg.Client(await gateway(t, (_, forward) => forward(behind)), PATIENT);
  const { to, transfer } = payment();
  const reads = await net.pausing([1], async () => {
    await client.send(transfer);
    behind = net.node(1).api;
    return [client.account(to), client.transaction(mg.transactionId(transfer))] as const;
  });
  const [account, info] = await Promise.all(reads);
  assert.deepEqual([account.balance, info?.status], ["5", "succeeded"]);
});

test("nginx's rate limit is waited out, as 429 or as its default 503", async (t) => {
  for (const status of [429, 503]) {
    const http = "limit_req_zone $binary_remote_addr zone=clients:1m rate=2r/s;";
    const server = `limit_req zone=clients; limit_req_status ${status}; ${PASS}`;
    const client = new mg.Client(`http://${(await nginx(t, net, { http, server })).host}`, PATIENT);
    const payments = [payment(), payment()];
    await Promise.all(payments.map(({ transfer }) => client.send(transfer)));
    for (const { received } of payments) assert.equal(await received(), "5");
  }
});

test("the largest transaction fits nginx's 1 MiB, and a lower limit is named", async (t) => {
  const largest = net.signer.sign({ type: "deploy", code: "00".repeat(256 * 1024), reads: [] });
  const through = async (limit: string) =>
    new mg.Client(`http://${(await nginx(t, net, { server: limit + PASS })).host}`, PATIENT);
  await assert.rejects((await through("")).send(largest), { code: "bad_module" });
  await assert.rejects((await through("client_max_body_size 100k;")).send(largest), {
    code: "too_large",
    message: /proxy/,
  });
});

test("HTTPS works with a trusted certificate, and names an untrusted one", async (t) => {
  const { host, certificate } = await nginx(t, net, { tls: true, server: PASS });
  const { transfer, received } = payment();
  await assert.rejects(new mg.Client(`https://${host}`, { patienceMs: 0 }).status(), /SELF_SIGNED/);
  const program = `const [library, url, transfer] = process.argv.slice(1);
    import(library).then(({ Client }) => new Client(url).send(JSON.parse(transfer)))`;
  const args = [
    join(import.meta.dirname, "../client/index.js"),
    `https://${host}`,
    JSON.stringify(transfer),
  ];
  const env = { ...process.env, NODE_EXTRA_CA_CERTS: certificate };
  await promisify(execFile)(process.execPath, ["-e", program, ...args], { env });
  assert.equal(await received(), "5");
});

test("the start of a password that passes for a host and a port is in no error", async () => {
  const start = `127.0.0.1:${await freePort()}`;
  for (const end of ["#", "/", "?"]) {
    const client = new mg.Client(`http://${start}${end}rest@node.invalid`, { patienceMs: 0 });
    await assert.rejects(client.status(), ({ message }: Error) => !message.includes(start));
  }
});

test("a key in the URL's login, path or query is sent, and is in no error", async (t) => {
  const login = Buffer.from(`till:${SECRET}@`).toString("base64");
  const server = `if ($arg_key != "${SECRET},%20") { return 403 "$request_uri"; }
    if ($http_authorization != "Basic ${login}") { return 401; }
    location /${SECRET}/ { proxy_pass ${net.api}/; }
    location /down/ { return 502 '{"code":502,"message":"$request_uri"}'; }`;
  const { host } = await nginx(t, net, { server });
  const url = (at: string, path: string) =>
    `http://till:${SECRET}%40@${at}/${path}?key=${SECRET},%20`;
  const client = new mg.Client(url(host, SECRET), PATIENT);
  assert.equal((await client.send(payment().transfer)).status, "succeeded");
  const dead = url(`127.0.0.1:${await freePort()}`, SECRET);
  const shown: unknown[] = [client];
  for (const bad of [
    url(host, `down/${SECRET}`),
    `${url(host, SECRET)}x`,
    dead,
    [dead, dead],
    url("[", ""),
    `till:${SECRET}@${host}`,
  ]) {
    const sending = async () => new mg.Client(bad, { patienceMs: 0 }).send(payment().transfer);
    shown.push(await sending().then(assert.fail as () => never, (error) => error));
  }
  const text = inspect(shown, { depth: null, showHidden: true });
  assert.match(text, /status 502.*status 403.*ECONNREFUSED.*none of 2 nodes.*malformed/s);
  assert.ok(!text.includes(SECRET) && !text.includes(login), text);
});
