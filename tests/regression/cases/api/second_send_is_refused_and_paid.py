"""The TypeScript client refuses a payment as `cannot_pay` while its own earlier copy is on the way, and that
is paid.

A proxy holds up the first request, so the program sends the same signed bytes again. Meanwhile another member
has used the sponsor's last fee. The client notes a copy only once its request has ended, so it checks the
funds and refuses. The sponsor is filled, and the first copy arrives. With --control the first `send` is
aborted before the second.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.members import cooperative, join
from harness.net import Net
from harness.scripting import in_node

STEPS = """
  const [{ execFileSync }, { createServer }] =
    [await import("node:child_process"), await import("node:http")];
  const run = (words) => execFileSync(words[0], words.slice(1), { stdio: "ignore" });
  let arrive, release;
  const [arrived, released] = [new Promise((it) => (arrive = it)), new Promise((it) => (release = it))];
  const proxy = createServer(async (request, reply) => {
    const { method, url } = request;
    const body = method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
    if (body) await (arrive(), released);
    const answer = await fetch(api + url, { method, body, headers: { "content-type": "application/json" } });
    reply.writeHead(answer.status, Object.fromEntries(answer.headers)).end(await answer.text());
  });
  await new Promise((it) => proxy.listen(0, "127.0.0.1", it));
  const client = new Client(`http://127.0.0.1:${proxy.address().port}`), stop = new AbortController();
  const payment =
    (await client.signer(keyIn(key), account)).sign({ type: "transfer", to, amount: "5000000" });
  const first = client.send(payment, { signal: stop.signal }).catch(() => {});
  await arrived;
  if (control) await (stop.abort(), first);
  run(drain);
  const second = await client.send(payment, { signal: AbortSignal.timeout(3000) }).catch((error) => error);
  run(fill);
  release();
  await new Client(api).wait(transactionId(payment));
  return { refused: second instanceof Refused, words: `${second}` };
"""

net, shop = Net(), someone("shop")
treasury = cooperative(net, sponsor="0.000290")
(key, account), (others_key, other) = (join(net, treasury, it) for it in (1001, 1002))
net.json("transfer", account, 5)
drain = net.command("--account", other, "transfer", net.address(), 0, key=others_key)
fill = net.command("treasury", "sponsor", treasury, 1)
second = in_node(
    STEPS, api=net.api(0), key=key, account=account, to=shop, drain=drain, fill=fill, control=CONTROL
)
say(second["words"])
paid = net.balance(shop)
verdict(second["refused"] and paid, f"the client refused it: {second['refused']}, and the shop has {paid}")
