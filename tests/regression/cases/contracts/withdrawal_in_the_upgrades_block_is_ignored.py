"""An upgrade that waits in line lands although `--withdraw` has succeeded, if one block holds both.

Bob approves version 2. Just behind a long call, Ann's command sends the upgrade with `--wait none`. She
takes it back at once, within the default slot of 2 s. The withdrawal has the time at which the upgrade was
held, and so is not taken to be later. When the lock ends, version 2 lands. With --control a later block
holds it.
"""

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.coop import Coop
from harness.modules import SPIN, module, section

coop = Coop()
net = coop.net
(ann, _), (bob, _) = net.board(coop.at, 2, 2)
first, second = files = [WORK / f"{it}.wasm" for it in range(2)]
for file in files:
    file.write_bytes(module(SPIN) + section("version", file.stem.encode()))
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
net.json("contract", "authority", contract, coop.at)
upgrade = ("contract", "upgrade", contract)
net.json(*upgrade, second, key=bob)
net.json("chain", "propose", "--set", "block_time_ms=2000", key=net.home(0) / "key.json")
wait_for(lambda: net.get("/v1/chain")["epoch"] == 1)
assert net.reach(net.height() + 1)
net.json("contract", "call", contract, "main", "--input", "", "--max-units", 10**12, "--wait", "none")
waiting = net.json(*upgrade, second, "--wait", "none", key=ann)["id"]
if CONTROL:
    wait_for(lambda: net.status(waiting) == "waiting")
withdrawn = net.json(*upgrade, "--withdraw", key=ann)["ended_height"]
held = net.get(f"/v1/transactions/{waiting}")["waiting"]["held_height"]
say(f"the upgrade waits since block {held}, and the withdrawal has succeeded in {withdrawn}")
assert CONTROL or held == withdrawn, "one block must hold both"
for officer in ann, bob:
    net.json("contract", "stop", contract, key=officer)
verdict(net.ended(waiting)["status"] == "succeeded", "the withdrawn upgrade has landed", "it stays withdrawn")
