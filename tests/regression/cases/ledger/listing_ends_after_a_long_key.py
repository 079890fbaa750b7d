"""A storage listing from just after a key of the greatest length is empty, as if no key followed.

The least key after K is K and a zero byte, which is how the node itself pages through contracts. For a key of
256 bytes that has 257, and `visit_storage` in crates/ledger/src/chain/state.rs then answers 200 with no
entries and no next page. A reader that goes on after its last key so misses all the rest.

With --control the keys have 255 bytes.
"""

import urllib.error

from harness.case import CONTROL, say, verdict
from harness.loopback import OPENER
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

STORE = """(memory 1) (func (export "set") (call $storage_set
  (i32.const 0) (call $input (i32.const 0) (i32.const 256)) (i32.const 0) (i32.const 0)))"""
net = Net()
author = Account(net, COIN)
contract, keys = author.deploy(module(STORE)), [bytes([it]) * (256 - CONTROL) for it in (1, 2, 3)]
assert all(author.do(call(contract, "set", it))["status"] == "succeeded" for it in keys)
try:
    page = OPENER.open(f"{net.api(0)}/v1/contracts/{contract}/storage?from={keys[0].hex()}00").read()
except urllib.error.HTTPError as refusal:
    verdict(False, f"the node refuses with {refusal.code}")
say("of the three keys the page has", found := [it in page for it in keys])
verdict(found != [False, True, True], "the listing ends early, and says nothing", "it has the later keys")
