"""An upgrade that waits in line lands although its sender has since approved another in its place.

A contract is locked. Bob approves version 2, and Ann's command sends the upgrade, which waits. She thinks
again, and approves version 3. When the lock ends, version 2 lands. With --control she also runs `--withdraw`.
"""

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop
from harness.modules import SPIN, module, section

coop = Coop()
net = coop.net
(ann, _), (bob, _) = net.board(coop.at, 2, 2)
first, second, third = files = [WORK / f"{it}.wasm" for it in range(3)]
for file in files:
    file.write_bytes(module(SPIN) + section("version", file.stem.encode()))
contract = net.json("contract", "deploy", first, "--upgradable")["contract"]
net.json("contract", "authority", contract, coop.at)
net.begin("running", "contract", "call", contract, "main", "--input", "", "--max-units", 10**12)
upgrade = ("contract", "upgrade", contract)
net.json(*upgrade, second, key=bob)
waiting = net.begin("waiting", *upgrade, second, key=ann)
if CONTROL:
    net.json(*upgrade, "--withdraw", key=ann)
assert net.run(*upgrade, third, key=ann).returncode == 0
for officer in ann, bob:
    net.json("contract", "stop", contract, key=officer)
has_landed = net.ended(waiting)["status"] == "succeeded"
verdict(has_landed, "the upgrade that Ann had replaced has landed", "it stays replaced")
