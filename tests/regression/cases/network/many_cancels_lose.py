"""In a halt, a producer accepts the cancels of a whole list, and then makes many of its payments all the
same.

Default genesis, four producers, two of them down. Producer 0 accepts 20,000 transfers, and then 20,000
cancels for them, which reach producer 1 too. Seconds later the others are back. A cancel weighs far more than
its target, so not all fit the first block, while the leader takes every target that it holds: `choose` in
replica/src/chain/batches/mod.rs gives urgent batches an eighth of the block, and never holds a target back.
The cancels past a quarter of a block are not refused either, but silently made ordinary (inbox/admit.rs).

With --control the list has 500 transfers.
"""

import time

from harness.addresses import someone
from harness.case import CONTROL, broken, say, until, verdict, wait_for
from harness.net import Net
from harness.signing import Account, Signed, cancel, submit, transfer

count = 500 if CONTROL else 20_000
net = Net(4, block_time="2s")
payer = Account(net, 10**12)


def offer(signed: list[Signed]) -> None:
    for _ in range(100):
        taken = set(submit(net, 0, signed[:5000]))
        if not (signed := [it for it in signed if it[0] not in taken]):
            return
        time.sleep(0.3)
    broken("the list was not accepted")


for attempt in range(2):
    payee = someone(f"payee{attempt}")
    payments = [payer.sign(transfer(payee, 1)) for _ in range(count)]
    cancels = [payer.sign(cancel(it["nonce"])) for _, it in payments]
    wait_for(lambda: net.block(net.height())[1]["producer"] == 3)
    net.kill(2, 3)
    time.sleep(7)
    halted = net.height()
    offer(payments)
    offer(cancels)
    time.sleep(5)
    assert net.height() == halted
    say(
        f"in the halt, {count} transfers and their cancels are accepted; capacity",
        net.metrics()["capacity_units"],
    )
    net.start(2)
    net.start(3)
    until(lambda: net.get("/v1/status").get("pending") == 0 and net.get("/v1/status")["ready"], 60)
    time.sleep(3)
    ids = {id for id, _ in payments}
    for block in (net.block(it)[1] for it in range(halted + 1, halted + 4)):
        held = block.get("transactions", [])
        made = sum(it in ids for it in held)
        say(
            f"  producer {block.get('producer')} in round {block.get('round')}:",
            f"{made} payments, {len(held) - made} cancels",
        )
    if paid := net.balance(payee):
        verdict(True, f"{paid} of {count} cancelled payments were made")
verdict(False, "every cancel won")
