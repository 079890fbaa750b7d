"""Without --id, a `transfer` pays twice if it is started twice at once, or after `--wait none` has landed.

The words of a rerun and of a second payment are the same. With --control every run has one --id.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.addresses import someone
from harness.case import CONTROL, verdict, wait_for
from harness.net import Net
from harness.signing import COIN

net, payee, other = Net(), someone("payee"), someone("other")
with ThreadPoolExecutor() as pool:
    list(pool.map(lambda _: net.json("transfer", payee, 10, *["--id", "rent"] * CONTROL), range(2)))
words = ("transfer", other, 10, *["--id", "fees"] * CONTROL)
net.json(*words, "--wait", "none")
wait_for(lambda: net.balance(other))
net.json(*words)
coins = [net.balance(it) // COIN for it in (payee, other)]
verdict(max(coins) > 10, f"like commands paid {coins} coins", "each was paid once")
