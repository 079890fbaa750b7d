"""An archive's history of the fee account leaves out income that is already in its final balance.

A call's fee for its size reaches the fee account when a block first holds it, but the history books it only
when the call ends. So while calls wait or run, the fee account, which has no open call, has a balance that
its entries do not add up to, and the entry that comes later names a block in which that money did not move.
--control ends the calls before it compares.
"""

import time

from harness.case import CONTROL, say, until, verdict, wait_for
from harness.loopback import http
from harness.modules import locked_contract
from harness.net import Net
from harness.signing import Account, Json, call, submit

net = Net(1)
fees = net.get("/v1/genesis")["genesis"]["fee_account"]
contract, computation = locked_contract(net)
signer = Account(net, 10**15)
assert len(submit(net, 0, [signer.sign(call(contract, "nop", bytes(2000), 1000)) for _ in range(100)])) == 100
wait_for(lambda: net.metrics()["waiting_calls"] == 100, 20)
if CONTROL:
    net.json("cancel", computation)
    wait_for(lambda: net.metrics()["waiting_calls"] == 0, 20)
time.sleep(2)
entries: list[Json] = []
reply: Json = {"more": True, "cursor": 0}
while reply["more"]:
    until(lambda: http(net.api(0) + f"/v1/accounts/{fees}/history")[0] == 200, 20)
    reply = net.get(f"/v1/accounts/{fees}/history?cursor={reply['cursor']}")
    entries += reply["entries"]
total, balance = sum(int(it["amount"]) for it in entries), net.balance(fees)
say("the fee account's open calls:", net.get(f"/v1/accounts/{fees}/calls")["calls"])
verdict(total != balance, f"the fee account's history adds up to {total}, and its final balance is {balance}")
