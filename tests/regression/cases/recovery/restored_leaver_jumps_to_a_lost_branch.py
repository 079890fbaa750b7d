"""A restored producer still gives up its final blocks for a lost branch, if that branch had removed it.

As in recovery/restored_producers_jump_to_a_lost_branch with --seed, but the newcomer has replaced the first
producer. That one believes both changes, and so becomes a follower, to which the rule against a jump without
proof does not apply. It sets its final blocks aside, and takes the lost branch's state. With --control the
lost branch has removed nobody.
"""

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, until, verdict, wait_for
from harness.changing import Changing
from harness.operating import lose_disks

net, restored, newcomer = Changing(4, 1, "50ms"), (0, 1, 2), 4
assert net.reach(10)
net.json("backup", "--home", net.home(0), WORK / "backup")
lose_disks(net, newcomer)
assert net.reach(1200, seconds=200)
net.start(newcomer)
assert net.ready(newcomer) == "ready" and net.change("--add", net.home(newcomer) / "card.json")
wait_for(lambda: net.metrics(newcomer).get("voting") == 1 and net.whole(newcomer))
assert CONTROL or net.change("--remove", "node0", via=1)
assert net.reach(net.height(1) + 20, newcomer)
net.kill(*range(5))
lose_disks(net, *restored)
net.options = ["--ignore-followers"]
for i in restored:
    net.json("restore", "--home", net.home(i), WORK / "backup")
    net.start(i, trust_disk=True)
assert all(net.whole(i) for i in restored) and net.reach(net.height() + 3)
net.stop(*restored)
net.options = []
for i in restored:
    net.set_seeds(i, *restored, newcomer)
    net.start(i)
assert all(net.whole(i) for i in restored)
ann = someone("ann")
paid = net.json("transfer", ann, 5)
net.start(newcomer)
wait_for(lambda: not net.alive(newcomer) or net.get("/v1/status", newcomer).get("peers") == 3)
assert net.reach(net.height() + 5)
net.stop(2)
until(lambda: not net.alive(newcomer) or "a change of the chain is final" in net.whole_log(0), 10)
net.start(2)
until(lambda: net.files(0, "aside-*") or "stays at final block" in net.whole_log(0), 60)
if aside := net.files(0, "aside-*"):
    net.ready(0, 10)
say(net.states(), net.log(0, 9), net.log(1, 3))
say("paid in block", paid["ended_height"], net.get(f"/v1/accounts/{ann}"))
net.stop(*(i for i in range(5) if net.alive(i)))
net.options = ["--ignore-followers"]
for i in restored:
    net.start(i, trust_disk=True)
goes_on = net.reach(net.height(1) + 200, 1, 30)
say("after the logs' advice:", goes_on, net.states(), *(net.log(i, 4) for i in restored))
verdict(aside, "a restored producer has set its final blocks aside", "it keeps its blocks")
