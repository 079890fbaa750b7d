"""At a node that has just caught up, the commands take a running payout for none.

A dividend runs. A new node catches up by state sync and is ready. It knows of the payout, but lacks the block
in which that began until the block's segment of 64 is complete. Through that node, `rekey` of a member whose
key is stolen succeeds without a word, and the payout then pays the stolen key. `totals` prints tax slips
without the dividend and exits with 0. `withdraw` without --id repeats a like withdrawal that waits, and both
are paid. Any other node refuses all three. With --control the commands use the producer. Checkpoints come
every 8 blocks here, as they do off the segments' ends by default whenever `checkpoint_bytes` is reached.

Promise: R27 (`totals` refuses while a payout is not final), T16 (a like withdrawal needs --id), and
docs/reference/treasury.md (a key that is lost during a payout; `rekey` needs --despite-payout).
Cause: crates/client/src/transport.rs, unless_unknown, turns 410 `history_unavailable` into None, and
crates/treasury/src/ahead.rs, line, drops each live call for which `sent` gives None. year.rs, old_keys.rs,
slips.rs and fate.rs then read "cannot tell" as "nothing is under way". Only attempt.rs refuses.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.case import CONTROL, broken, say, verdict
from harness.coop import COIN, Coop
from harness.net import Net

slow = ["block_units=500", "max_live=2"]
net = Net(block_time="600ms", sets=slow, settings=["chain.checkpoint_blocks=8"])
coop = Coop(members=6_000, net=net)
stolen, landlord = coop.account(1001), net.payee("landlord")
_, new_key = coop.new_key("new.json")
net.reach(64)
payout = net.begin("running", *coop.words("dividend", 6000, "--id", "d27"))
rent = net.begin("waiting", *coop.words("withdraw", landlord, 500, "--id", "rent"))
net.reach((net.height() // 8 + 1) * 8 + 2)
synced = net.join(net.port + 1, "chain.archive=false")
if net.ready(synced) != "ready" or net.get("/v1/status", synced)["first_height"] < 66:
    broken("the new node did not take a state from after the payout's start")

api = net.api(0 if CONTROL else synced)
commands = [("totals",), ("rekey", 1001, new_key), ("withdraw", landlord, 500, "--wait", "none")]
with ThreadPoolExecutor() as pool:
    totals, rekey, again = pool.map(lambda it: coop.run(*it, api=api), commands)
if net.status(payout) != "running":
    broken("the payout ended too soon")
net.ended(rent)
net.reach(net.height() + 3)
got, rents = coop.coins(stolen), net.balance(landlord) // COIN
say("the old key got", got, "and the landlord", rents)
faults = {
    "the totals lacked the dividend": totals.returncode == 0,
    "rekey gave no warning, and the old key was paid": rekey.returncode == 0 and got > 0,
    "the rent was paid twice": again.returncode == 0 and rents > 500,
}
shown = [words for words, shows in faults.items() if shows]
verdict(shown, "; ".join(shown), "each command saw what was under way")
