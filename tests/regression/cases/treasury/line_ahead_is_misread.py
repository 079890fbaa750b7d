"""The check of the payments ahead misses an officer's 33rd waiting call, and every waiting revocation.

While a dividend of 500 runs, an officer queues 40 withdrawals of 12, which leave 20 coins. A dry run of a
grant of 60 passes, with "balance 128". In a second treasury Ann's revocation of a withdrawal of 400 waits,
and Bob's approval behind it. A grant of 300 that the fund could pay is refused, since the 400 are counted.
--control queues 32 withdrawals of 15, and leaves out Bob's approval, which can only fail.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, verdict, wait_for
from harness.net import Net

net, shop, members = Net(block_time="1s"), someone("shop"), sheet(crowd(60_000))
one, two = (net.treasury(members)["treasury"] for _ in range(2))
(ann, _), (bob, _), (cat, _) = net.board(two, 3, 2)

net.begin("running", "treasury", "dividend", one, 500, "--id", "d")
count, coins = (32, 15) if CONTROL else (40, 12)
words = ("treasury", "withdraw", one, shop, coins, "--wait", "none", "--id")
calls = [net.json(*words, f"w{i}")["id"] for i in range(count)]
wait_for(lambda: all(net.status(call) == "waiting" for call in calls))
passes = net.run("treasury", "grant", one, "0.001", "--id", "g", "--dry-run").returncode == 0

proposal = net.json("treasury", "withdraw", two, shop, 400, "--id", "x", key=ann)["proposal"]
net.json("treasury", "dividend", two, 500, "--id", "d", key=ann)
net.begin("running", "treasury", "dividend", two, 500, "--id", "d", key=bob)
net.begin("waiting", "treasury", "revoke", two, proposal, key=ann)
if not CONTROL:
    # `treasury approve` would see the revocation, and send nothing.
    by_hand = ("approve_on", "--input", proposal + net.basis(two)["output"], "--max-units", 2000)
    net.begin("waiting", "contract", "call", two, *by_hand, key=bob)
refuses = net.run("treasury", "grant", two, "0.005", "--id", "g", "--dry-run", key=cat).returncode != 0
wrong = f"passes a grant that must fail: {passes}; refuses a sound one: {refuses}"
verdict(passes or refuses, wrong, "both dry runs were right")
