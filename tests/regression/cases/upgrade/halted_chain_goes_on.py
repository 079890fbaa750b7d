"""A chain of 0.6.0 that one call has halted goes on once its nodes have this release, with no restore.

The call is that of `ledger/self_payment_halts_the_chain`, or with the argument `payment` that of
`ledger/payment_after_a_freeze_halts_the_chain`. It must fail as an overdraft, and move no money. The nodes
must agree on the root, and an audit must name that call and nothing else. The same call is then sent again,
still under rules 6. With --control the contract does not pay itself, so nothing halts.
"""

import json
import sys

from harness.case import BINARY, CONTROL, say, sixth_release, until, verdict, wait_for
from harness.net import Net
from harness.own_payment import LONG, PAY_ALL, PAY_NOTHING, deploy_payer, settle
from harness.signing import COIN, Account

net = Net(3, 1, binary=sixth_release())
stranger, nodes = Account(net, 20 * COIN), range(net.count)
payer = deploy_payer(stranger, PAY_ALL, PAY_NOTHING if "payment" in sys.argv else "")
calls = stranger.send(settle(payer, LONG))
if not CONTROL:
    wait_for(lambda: sum(map(net.alive, range(net.producers))) < 2, 60, "the halt")
say("the nodes of 0.6.0 are", net.states())

net.kill(*nodes)
net.binary = BINARY
for i in nodes:
    net.start(i)
if not until(lambda: all(net.ready(i) == "ready" for i in nodes), 60):
    say("node 0 says", net.log(0, 3))
    verdict(True, f"the chain stays halted: {net.states()}")
ends = [net.ended(calls[0])]
calls += stranger.send(settle(payer, LONG))
ends.append(net.ended(calls[1]))
say("the calls ended as", [(it.get("status"), it.get("failure")) for it in ends])

last = net.height()
audit = json.loads(net.attempt("--json", "audit", "--genesis", net.dir / "genesis.json").stdout)
say("the audit finds", found := audit["findings"])
is_named = [
    it in json.dumps(one) and "rules 6" in json.dumps(one) for it, one in zip(calls, found, strict=False)
]
wrong = {
    "a call ended wrongly": any(
        not it.get("final") or ("overdraft" in json.dumps(it)) == CONTROL for it in ends
    ),
    "the contract has money": net.balance(payer) != 0,
    "the nodes disagree": len({net.reach(last, i) and net.block(last, i)[1]["state_root"] for i in nodes})
    != 1,
    "the audit is wrong": found if CONTROL else len(found) != 2 or not all(is_named),
}
faults = [it for it in wrong if wrong[it]]
verdict(faults, f"the chain went on, but {faults}", "the chain went on, and only the call failed")
