"""While the archive builds its index, members' open pages keep everyone from reading a balance through the
gateway.

The operator follows the guide, and sets `chain.archive = true` on the gateway's node. That runs the chain a
second time to list members' payments, which can take hours. Meanwhile the node holds each request for a
history for 5 s, and answers all else at once. 2,000 members have their first page open, which asks for its
list every few seconds. Another member, who is far within their limits, then cannot read their balance, or
pass the check that a vote or a cash-out needs. The promise is that only a client past its own limit gets 429,
"and others are not affected".

Held histories, balances and checks of keys all share the 512 places of `Lane::Reads` (`Gateway::read` in
crates/gateway/src/reads.rs, and nodes.rs). With --control the node has been an archive all along.
"""

import asyncio
import random
import resource
import time
from contextlib import suppress
from typing import Any

import aiohttp
from nacl.signing import SigningKey

from harness.addresses import digest, sheet, someone
from harness.case import CONTROL, broken, say, verdict, wait_for
from harness.gateways import Gateway
from harness.loopback import http
from harness.modules import locked_contract
from harness.net import Net

PAGES, TRIES = 2_000, 8
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
names = [f"m{i}" for i in range(PAGES + 1)]
net = Net(block_time="1s", sets=["block_units=5000000"], start=False)
net.set(0, "archive", str(CONTROL).lower())
net.up()
treasury = net.treasury(sheet((it, someone(it), 1) for it in names))["treasury"]
history = f"{net.api(0)}/v1/accounts/{treasury}/history"
http(history)

# A long call gives the chain a past that takes a while to run again.
_, call = locked_contract(net)
time.sleep(5 if CONTROL else 90)
net.json("cancel", call)
net.stop()
net.set(0, "archive", "true")
net.up()
gateway = Gateway(net, treasury, net.api(0), "--proxy", "127.0.0.1")
passes = {it: gateway.sign_pass(someone(it), SigningKey(digest(it))) for it in names}
if CONTROL:
    wait_for(lambda: http(history)[0] == 200)


async def page(session: aiohttp.ClientSession, name: str) -> None:
    """The console asks again 4 s after an answer, and 2 s after a failure."""
    url = f"{gateway.url}/v1/accounts/{someone(name)}/history?before=now&limit=20"
    await asyncio.sleep(4 * random.random())
    for _ in range(30):
        status = 0
        with suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(url, headers={"marrowgate-pass": passes[name]}) as reply:
                status = reply.status
        await asyncio.sleep(4 if status == 200 else 2)


async def look() -> list[tuple[int, Any]]:
    own, timeout = f"/v1/accounts/{someone(names[0])}", aiohttp.ClientTimeout(20)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0), timeout=timeout) as session:
        pages = [asyncio.create_task(page(session, it)) for it in names[1:]]
        await asyncio.sleep(5)
        index, looks = asyncio.create_task(asyncio.to_thread(http, history)), []
        for _ in range(TRIES):
            looks.append(asyncio.create_task(asyncio.to_thread(gateway.ask, passes[names[0]], own)))
            await asyncio.sleep(0.7)
        replies = [await it for it in looks]
        say("the node's own list:", str(listed := await index)[:150])
        if not CONTROL and listed[0] != 503:
            broken("the index caught up too soon")
        began, direct = time.time(), await asyncio.to_thread(http, net.api(0) + own)
        say("the node itself gives the balance with", direct[0], f"in {time.time() - began:.2f} s")
        for it in pages:
            it.cancel()
        return replies


refused = [it for it in asyncio.run(look()) if it[0] != 200]
say("refused:", refused[:1])
verdict(
    refused,
    f"{len(refused)} of {TRIES} reads of a balance were refused for others' pages",
    "all were answered",
)
