"""A deployment that a lone producer accepts just before `ordinary_units` is lowered stays pending for ever.

A transaction weighs at most a block, so that any one fits. But `Batches::insert` in
crates/replica/src/chain/batches/mod.rs weighs a batch once, and `set_epoch` does not weigh it again. A
treasury's module weighs 255,000 units. Once blocks hold 200,000, no block takes the batch with its old
weight, and its author never seals the transaction again. Two such deployments fill its pool, so the node also
refuses every payment as `busy` until it is restarted, while it calls itself healthy. Among several producers
the wait ends after 60 s, when the others forget the batch and are sent it again.

Deployments are sent while the change is decided. With --control the new figure is 300,000.
"""

import threading
import time

from harness.case import CONTROL, ROOT, say, until, verdict, wait_for
from harness.loopback import http
from harness.net import Net
from harness.signing import COIN, Account, Signed, deploy, submit, transfer

net = Net(block_time="1s")
author, accepted = Account(net, 1000 * COIN), list[Signed]()
code = (ROOT / "crates/treasury/wasm/fund.wasm").read_bytes()
units = 300_000 if CONTROL else 200_000


def keep_deploying() -> None:
    while net.get("/v1/chain")["params"]["ordinary_units"] != units:
        if submit(net, 0, [signed := author.sign(deploy(code))]):
            accepted.append(signed)
        time.sleep(0.05)


def pending() -> list[Signed]:
    return [it for it in accepted if net.status(it[0]) == "pending"]


(deploying := threading.Thread(target=keep_deploying, daemon=True)).start()
net.json("chain", "propose", "--set", f"ordinary_units={units}", key=net.home(0) / "key.json")
wait_for(lambda: not deploying.is_alive())
say(f"the change is in effect at block {net.height()}, and {len(accepted)} deployments were accepted")

if not until(lambda: not pending(), 20):
    submit(net, 0, pending()[:1])
    until(lambda: not pending(), 80)
    payment = author.sign(transfer(author.address, 1))
    say("its health is", http(net.api(0) + "/v1/health"))
    say("and a new transfer gets", http(net.api(0) + "/v1/transactions", payment[1]))
verdict(
    pending(),
    f"{len(pending())} accepted deployments are still pending at block {net.height()}",
    "every accepted deployment has reached a block",
)
