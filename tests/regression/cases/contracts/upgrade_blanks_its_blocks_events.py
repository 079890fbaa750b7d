"""The results and events of every call in the block of a short upgrade are `null`, for good.

A contract is in use while its code is replaced, with the very same interface. The calls that share the
upgrade's block succeed, but their `result` and each event's `value` are null, in the receipt and in the
archive's list. For an option, null is the JSON of "none". `Past::code_of` cannot tell on which side of the
upgrade a call ran, though it has the upgrade's position. With --control the calls pause for the upgrade.
"""

import threading
import time

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

BODY = """(memory (export "memory") 1) (data (i32.const 0) "Sold\\01\\07\\00\\00\\00")
  (func (export "buy")
    (call $event (i32.const 0) (i32.const 4) (i32.const 5) (i32.const 4))
    (call $output (i32.const 4) (i32.const 5)))"""
INTERFACE = {
    "version": 1,
    "methods": [{"name": "buy", "kind": "call", "inputs": [], "output": {"option": "u32"}}],
    "events": [{"name": "Sold", "type": {"struct": [{"name": "seat", "type": "u32"}]}}],
}
net = Net(settings=["chain.archive=true"])
(WORK / "v1.wasm").write_bytes(module(BODY, INTERFACE))
(WORK / "v2.wasm").write_bytes(module(BODY + "(func)", INTERFACE))
shop = net.json("contract", "deploy", WORK / "v1.wasm", "--upgradable")["contract"]
buyer, done = Account(net, 10**8), threading.Event()
ids: list[str] = []


def buy() -> None:
    while not done.wait(0.03):
        ids.extend(buyer.send(call(shop, "buy")))


(buying := threading.Thread(target=buy, daemon=True)).start()
time.sleep(1)
if CONTROL:
    done.set()
    buying.join()
    net.ended(ids[-1])
net.json("contract", "upgrade", shop, WORK / "v2.wasm")
done.set()
buying.join()
ids += buyer.send(call(shop, "buy"))
receipts = [net.ended(id) for id in ids]
assert all(it["status"] == "succeeded" and it["output"] == "0107000000" for it in receipts)
events = net.json("contract", "events", shop)["events"]
results, values = sum(it["result"] != 7 for it in receipts), sum(it["value"] != {"seat": 7} for it in events)
say(f"{len(ids)} calls gave Some(7). {results} have the result null, and {values} events the value null")
verdict(results or values, "calls beside the upgrade have lost their results and events", "all are decoded")
