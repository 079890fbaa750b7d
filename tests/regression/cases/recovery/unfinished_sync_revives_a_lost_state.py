"""A node that was fetching a state when its chain was restarted goes on to that lost state, and stops.

`chain restart join` removes what a node has learnt of its old timeline (`leave_timeline` in
crates/store/src/handovers.rs), but not the file `sync-target`. At its next start the node is offered a state
of the new timeline, and `Target::or_unfinished` (crates/replica/src/sync/target.rs) puts the saved one in its
place, without checking the certificate again. The chunks that the lost blocks changed lie near the root and
came first, and the new timeline has all the others. So the node makes a discarded block its final one. It
then exits with 78, says that "too many producers have lied", and does not start again.

The promises are that a node which has joined follows the new timeline, and that blocks which a restart has
dropped mislead nobody.

A new follower of a lone producer is stopped in the middle of its state sync. The producer loses its disk, is
restored from an older backup, and starts with --trust-disk. The follower joins, as the manual says. --control
empties the follower's data first.
"""

import shutil

from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.operating import lose_disks
from harness.runbook import follow
from harness.signing import Account, call

FILLER = """(memory 1) (func (export "fill") (local $i i32)
  (loop $again
    (i32.store (i32.const 0) (local.get $i))
    (call $storage_set (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 8000))
    (br_if $again (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 10000)))))"""

net = Net(block_time="100ms", sets=["block_units=1000000"])
sender = Account(net)
assert sender.do(call(sender.deploy(module(FILLER)), "fill", units=10**8), 90)["status"] == "succeeded"
assert net.reach(70)
shop = net.payee("shop")
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("transfer", shop, 500)
paid = net.height()
assert net.reach(paid // 64 * 64 + 70)
follower = net.join(net.port + 1)
wait_for(lambda: sum(it.stat().st_size for it in net.files(follower, "*.pack")) > 10 << 20)
net.stop(follower)
say("the follower is stopped:", net.log(follower, 4))
assert "fetched a final state" not in net.whole_log(follower)
lost = net.height()
if CONTROL:
    shutil.rmtree(net.home(follower) / "data")
lose_disks(net, 0)
net.restore(0, WORK / "backup")
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready"
assert net.reach(lost + 70)
follow(net, follower)
until(lambda: not net.alive(follower) or net.get(f"/v1/accounts/{shop}", follower).get("balance"), 45)
told = net.get(f"/v1/accounts/{shop}", follower).get("balance")
say("the follower is", net.state(follower), net.log(follower, 3))
first = net.state(follower)
if not net.alive(follower):
    net.start(follower)
    say("started again, it is", net.ready(follower, 10), net.log(follower))
verdict(
    told != str(net.balance(shop)),
    f"the follower has joined the restart, and does not follow it: {first}",
    "the follower has joined the restart, and serves its balances",
)
