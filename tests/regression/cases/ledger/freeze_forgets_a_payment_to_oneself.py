"""A call fails with an overdraft only because it was frozen, though its simulation says that it succeeds.

A contract pays a list that has its own address in it, asks another contract for a view, computes, and pays
its balance to the caller. With a short loop that succeeds, and the simulation of a long one does too. Sent,
the long one fails with `overdraft`, and its sender has paid for it. With --control the contract does not pay
itself first.

Promise: a long call has the result of the same call run in one piece (ledger.md, P6), and a simulation gives
what the call would do if it began now (reference/api.md).

Cause: `Nest::invoke` (crates/ledger/src/runtime/nest.rs) raises `Host::funds` by what the contract has paid
to itself. `Execution::freeze` does not save `funds`, and `Execution::thaw` takes the balance of the start for
it. A simulation never thaws.
"""

from harness.case import say, verdict
from harness.net import Net
from harness.own_payment import LONG, PAY_ALL, deploy_payer, settle, simulated_failure
from harness.signing import COIN, Account

net = Net()
sender = Account(net, 20 * COIN)
payer = deploy_payer(sender, after=PAY_ALL)
short = sender.do(settle(payer, 10))
say("with a short loop the call has", short["status"])

simulated = simulated_failure(net, payer)
long = sender.do(settle(payer, LONG), 20)
say("with a long one the simulation's failure is", simulated, "and the call's", long.get("failure"))
verdict(
    not long.get("final") or (simulated is None) != (long["status"] == "succeeded"),
    f"the simulation gives the failure {simulated}, but the frozen call has {long.get('status')}",
    "the frozen call ends as its simulation does",
)
