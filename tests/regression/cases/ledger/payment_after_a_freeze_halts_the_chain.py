"""A long call that has paid itself stops every node at its next payment, before it ever lands.

A contract pays its own address, asks another contract for a view, and pays its balance to the caller. It then
computes for longer than a first run, and makes one more payment, of nothing. With a short loop the call
succeeds. With a long one every node panics in the step that makes that payment, and again at each start. So a
fix of the landing alone, in `Block::end`, leaves the chain open to the same call. With --control the contract
does not pay itself first.

Promise: no transaction can make a block invalid, and a long call has the result of the same call run in one
piece (ledger.md, P6).

Cause: `Nest::invoke` (crates/ledger/src/runtime/nest.rs) raises `Host::funds` by what the contract has paid
to itself, but `funds` is not frozen. `Execution::thaw` sets it back to the balance of the start, which
`effects.paid` now exceeds, and `funds - paid` overflows in `Host::check_funds` (runtime/host.rs).
"""

from harness.case import say, until, verdict
from harness.net import Net
from harness.own_payment import LONG, PAY_ALL, PAY_NOTHING, deploy_payer, settle
from harness.signing import COIN, Account

net = Net(4)
stranger = Account(net, 20 * COIN)
payer = deploy_payer(stranger, PAY_ALL, PAY_NOTHING)
short = stranger.do(settle(payer, 10))
say("with a short loop the call has", short["status"])

height = net.height()
long = net.ended(stranger.send(settle(payer, LONG))[0], 20)
until(lambda: not any(map(net.alive, range(net.count))), 2)
say("with a long one:", long.get("status"), "and the nodes are", net.states())
stopped = [i for i in range(net.count) if not net.alive(i)]
for i in stopped:
    say(f"node {i} said:", net.log(i, 2))
    net.start(i)
goes_on = until(lambda: all(net.alive(i) and net.height(i) > height + 20 for i in range(net.count)), 15)
say("after starting those that had stopped:", net.states())
verdict(
    stopped or not goes_on or not long.get("final"),
    f"{len(stopped)} of {net.count} nodes stopped, and the chain {'went on' if goes_on else 'stays halted'}",
    "the call ended, and the chain goes on",
)
