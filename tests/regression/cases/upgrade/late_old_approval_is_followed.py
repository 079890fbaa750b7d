"""An approval that reaches the chain just after the upgrade must lapse, but the commands count on it.

A dividend runs. Bob's last approval of a withdrawal is acknowledged by 0.2.0, and first held after the
upgrade, so the fund will refuse it. The present commands take it for the call that pays: Cat's `approve`
says "already under way", sends nothing and exits 0. Nothing is paid. With --control 0.2.0 still holds it.
"""

import time

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, second_release, spawn, verdict, wait_for
from harness.net import Net

net, shop = Net(block_time="2s", binary=second_release()), someone("shop")
treasury = net.treasury(sheet(crowd(20_000)))["treasury"]
(ann, _), (bob, _), (cat, _) = net.board(treasury, 3, 2)
proposal = net.json("treasury", "withdraw", treasury, shop, 7, "--id", "w", key=ann)["proposal"]
dividend = ("treasury", "dividend", treasury, 100, "--id", "d")
net.json(*dividend, key=ann)
payout = net.begin("running", *dividend, key=bob)
approve = ("treasury", "approve", treasury, proposal, "--wait", "none")
net.reach(net.height() + 1)
command = spawn(*net.command(*approve, key=bob))
wait_for(lambda: net.get("/v1/status")["pending"])
if CONTROL:
    time.sleep(4)
net.upgrade()
assert command.wait() == 0
if (third := net.run(*approve, key=cat)).returncode:
    # The upgrade lapses Ann's approval too. The command says so, and the officers do as it advises.
    assert "has lapsed" in third.stderr
    for officer in (ann, cat):
        net.json("treasury", "withdraw", treasury, shop, 7, "--id", "w", "--wait", "none", key=officer)
net.reach(net.ended(payout)["ended_height"] + 3)
say("the shop has", net.balance(shop))
verdict(net.balance(shop) != 7 * 10**6, "a doomed approval was followed, and nothing is paid", "it is paid")
