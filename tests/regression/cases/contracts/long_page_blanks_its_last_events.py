"""`contract events` gives `null` for the value of the later events on each page.

Each event lists 500 pairs, in 4,004 bytes. A page ends after 1 MiB of data, but all its events share 64 MiB
of room as JSON, and those past it are not decoded. So the same event has a value or none, depending on where
the page began. With --control the call makes 100 events, not 250.
"""

from harness.case import CONTROL, say, verdict
from harness.modules import module
from harness.net import Net

COUNT = 100 if CONTROL else 250
BODY = f"""(memory (export "memory") 1) (data (i32.const 0) "Charged\\f4\\01")
  (func (export "charge") (local $n i32)
    (loop (call $event (i32.const 0) (i32.const 7) (i32.const 7) (i32.const 4004))
      (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const {COUNT})))))"""
ROW = {"struct": [{"name": "loan", "type": "u32"}, {"name": "cents", "type": "u32"}]}
INTERFACE = {
    "version": 1,
    "methods": [{"name": "charge", "kind": "call", "inputs": [], "output": "unit"}],
    "events": [{"name": "Charged", "type": {"list": ROW}}],
}
net = Net(settings=["chain.archive=true"])
contract = net.deploy(module(BODY, INTERFACE))
net.json("contract", "call", contract, "charge")
events = net.json("contract", "events", contract)["events"]
blank = sum(it["value"] is None for it in events)
say(f"{blank} of {len(events)} equal events have the value null")
verdict(blank, "a page leaves its last events undecoded", "all are decoded")
