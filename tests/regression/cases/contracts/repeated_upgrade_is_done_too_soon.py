"""A repeated `contract upgrade` says "upgraded" while the upgrade is not final.

Two of five producers are down, so blocks are confirmed but not final. The first run times out and calls the
outcome unknown. The second finds the new code in the confirmed state, and exits with 0 and `"upgraded": true`
at once, although it was asked to wait until final. With --control the producers are back for the second run.
"""

import json
import signal
import time

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.modules import module
from harness.net import Net

net = Net(producers=5)
(WORK / "v1.wasm").write_bytes(module('(func (export "one"))'))
(WORK / "v2.wasm").write_bytes(module('(func (export "two"))'))
contract = net.json("contract", "deploy", WORK / "v1.wasm", "--upgradable")["contract"]


def final_code() -> object:
    return net.get(f"/v1/contracts/{contract}")["code_hash"]


old, words = final_code(), ("contract", "upgrade", contract, WORK / "v2.wasm", "--wait", "final")
net.signal(signal.SIGSTOP, 3, 4)
time.sleep(3)
assert net.run(*words, "--timeout", "5s").returncode != 0
assert net.get(f"/v1/contracts/{contract}?at=confirmed")["code_hash"] != old
if CONTROL:
    net.signal(signal.SIGCONT, 3, 4)
    wait_for(lambda: final_code() != old)
again = net.run("--json", *words, "--timeout", "5s")
is_told, is_final = again.returncode == 0 and json.loads(again.stdout)["upgraded"], final_code() != old
say(f"the command says upgraded: {is_told}. The final state has the new code: {is_final}")
verdict(is_told and not is_final, "an upgrade that is not saved is reported as done", "the report is true")
