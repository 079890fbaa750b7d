"""One call by any account stops every node for good.

A contract pays its own address, asks another contract for a view, pays its balance to the caller, and then
computes for longer than a first run. Run in one piece that is a lawful call: the same method with a short
loop succeeds, and a simulation says that the long one does too. In the block of its last step every node
stops, and each stops again at that block when it is started. With --control the contract does not pay itself
first.

Promise: no transaction can make a block invalid, and a long call has the result of the same call run in one
piece (ledger.md, P6).

Cause: `Nest::invoke` (crates/ledger/src/runtime/nest.rs) stages the caller's payments for its view, and then
sets its `funds` from `Nest::balance`, which counts what the contract has paid to itself. So it can spend that
money again. When the call goes long, `Nest::first_run` adds the staged payments back to `effects.paid`, which
now exceeds the balance. `Block::end` (engine/calls.rs) debits all of `paid` before it credits anything, and
`Accounts::debit` gives `Fault::Corrupt("balance")`.
"""

from harness.case import say, until, verdict
from harness.net import Net
from harness.own_payment import LONG, PAY_ALL, deploy_payer, settle, simulated_failure
from harness.signing import COIN, Account

net = Net(4)
stranger = Account(net, 20 * COIN)
payer = deploy_payer(stranger, PAY_ALL)
short = stranger.do(settle(payer, 10))
say("with a short loop the call has", short["status"])

say("the simulation of a long one gives the failure", simulated_failure(net, payer))

height = net.height()
id = stranger.send(settle(payer, LONG))[0]
long = net.ended(id, 20)
say("with a long one:", long.get("status"), "and the nodes are", net.states())
stopped = [i for i in range(net.count) if not net.alive(i)]
for i in stopped:
    say(f"node {i} said:", net.log(i, 2))
    net.start(i)
goes_on = until(lambda: all(net.alive(i) and net.height(i) > height + 20 for i in range(net.count)), 20)
say("after starting those that had stopped:", net.states())
verdict(
    stopped or not goes_on or not long.get("final"),
    f"{len(stopped)} of {net.count} nodes stopped, and the chain {'went on' if goes_on else 'stays halted'}",
    "the call ended, and the chain goes on",
)
