"""On a full chain, a reserved contract's own computation makes the producers' change of the price fail.

The blocks have room for exactly `max_live` computations. Three strangers' run, and so does the reserved
contract's. New parameters must leave room for every reservation beside those that are live, so the reserved
one is counted twice. A change of `unit_price` alone, which takes no room away, is refused as one that they
"would not fit". With --control the reserved contract is idle.
"""

from harness.case import CONTROL, verdict, wait_for
from harness.changing import Changing
from harness.modules import SPIN, module
from harness.signing import COIN, Account, call

net = Changing(1, sets=["block_units=2000", "step_units=2000", "max_live=4", "step_gap_blocks=4"])
stranger, reserved, steward = Account(net, 2000 * COIN), net.deploy(module(SPIN)), net.dir / "steward.json"
net.json("transfer", net.json("key", "show", steward)["address"], 10)
net.json("contract", "reserve", reserved, key=steward)
calls = stranger.send(*[call(stranger.deploy(module(SPIN)), "main", units=10**8) for _ in range(3)])
wait_for(lambda: all(net.status(it) == "running" for it in calls))
if not CONTROL:
    net.begin("running", "contract", "call", reserved, "main", "--input", "", "--max-units", 10**8)
verdict(not net.change("--set", "unit_price=2"), "a new price is refused for lack of room", "it is in effect")
