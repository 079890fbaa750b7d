"""After a cancel is final, a node says `cannot_pay` for money that only the cancelled call had claimed.

A call with nearly all of its sender's money waits in a node's pool behind a crowd at a locked contract. The
sender cancels its nonce, and that is final. The node shows the whole balance, but refuses a transfer of half
of it for good, since the dead call keeps its claim until a block has held it.

With --control there is no crowd.
"""

import os
import time

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.loopback import http
from harness.modules import locked_contract
from harness.net import Net
from harness.signing import COIN, Account, call, cancel, submit, transfer

net = Net(block_time="500ms", sets=["ordinary_units=200000"])
contract = locked_contract(net)[0]
crowd, payer = Account(net, 1000 * COIN), Account(net, 100 * COIN)
for _ in range(0 if CONTROL else 4):
    submit(net, 0, [crowd.sign(call(contract, "nop", os.urandom(3_000))) for _ in range(300)])
payer.send(call(contract, "nop", os.urandom(3_000), value=99 * COIN))
assert payer.do(cancel(0))["status"] == "succeeded"
time.sleep(5)
status, reply = http(net.api(0) + "/v1/transactions", payer.sign(transfer(someone("shop"), 50 * COIN))[1])
say("the balance is", net.balance(payer.address), "and the transfer gets", status, reply)
verdict(status == 422, "the transfer is refused as cannot_pay 5 s after the final cancel", "it is accepted")
