"""Running a paid dividend's command again does not return its result: it fails for "too few coins".

The officer holds the printed `max_fee`, which "is all that they need to hold". The command is killed, the
dividend lands, and the officer runs it again as the docs say. The rerun signs a new call that prepays the
whole payout (cli/src/commands/treasury/desk.rs `pay` never asks the fund's `payment` view), so it exits 1
with nothing about the payment, and invites a second one under a new id. Anything less than twice the fee is
enough to show it. --control gives the officer ten times the fee.
"""

import json
import subprocess

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, spawn, until, verdict
from harness.net import Net

net = Net()
treasury = net.treasury(sheet([(f"m{i}", someone(f"m{i}"), 1) for i in range(10_000)]))["treasury"]
key, address = net.officer(1)
net.json("treasury", "officers", treasury, address, "--threshold", 1)
words = ("treasury", "dividend", treasury, 100, "--id", "2027-Q1")
fee = int(json.loads(net.attempt("--json", *words, "--dry-run", key=key).stdout)["max_fee"]) * (
    10 if CONTROL else 1.5
)
net.json("transfer", net.address(), f"{(net.balance(address) - fee) / 1e6:.6f}", key=key)
first = spawn(*net.command(*words, key=key), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert until(lambda: net.get("/v1/computations")["computations"], 10)
first.kill()
assert until(lambda: net.balance(someone("m1")), 30)
say("the dividend is final: a member has", net.balance(someone("m1")))
done = net.run(*words, key=key)
verdict(
    done.returncode != 0,
    "the rerun of a paid dividend fails, and does not say that it was paid",
    "it returned the result",
)
