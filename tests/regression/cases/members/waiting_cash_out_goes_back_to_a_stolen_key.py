"""A cash-out that waits behind a payout fails if its member gets a new key meanwhile, and its coins go to the
old one.

Ada learns that a thief has her key. She cashes out her 500 coins, since only her own bank account can get
those, and calls the cooperative. A list is being paid, so her request waits, but a final block has taken the
coins and her statement shows it. The board gives her a new key. She has no row in that list, so it adds
--despite-payout, as the refusal advises. When the list ends, her request fails with "only a member can cash
out", and the 500 coins go back to the retired address, where the thief takes them. With --control no payout
runs, and the request follows her.

Promise: docs/tasks/cash-outs.md, "A request's coins go back to the address that paid them. If the member has
since got a new key with `treasury rekey`, they go to that". The brief says that waiting transactions "are
never dropped".

Cause: `ask` (contracts/fund/src/cash_outs.rs) looks for the caller in the register of the moment when the
call runs. A vote goes by the time at which a block held it. `describe_consequences`
(crates/cli/src/commands/treasury/restate.rs) does not list requests that wait in the fund's line either, so
the board is not told.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.coop import COIN, file
from harness.net import Net

net, others = Net(), crowd(20_000)
(stolen, old), new = net.user(501), someone("new")
treasury = net.treasury(sheet([("ada", old, 1), *others]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
refunds = file("refunds.csv", "member,amount\n" + "".join(f"{it[0]},0.01\n" for it in others))
if not CONTROL:
    payout = net.begin(
        "running", "treasury", "pay", treasury, refunds, "--id", "r", "--rows", 20_000, "--total", 200
    )

asked = net.begin(
    "succeeded" if CONTROL else "waiting", "treasury", "cash-out", treasury, 500, "--id", "all", key=stolen
)
net.run("treasury", "statement", treasury, "ada", "--at", "confirmed")
rekey = ("treasury", "rekey", treasury, "ada", new)
moved = net.run(*rekey)
if "--despite-payout" in moved.stderr:
    moved = net.run(*rekey, "--despite-payout")
assert CONTROL or net.status(asked) == "waiting", "the payout ended too soon"
say("her request:", net.ended(asked).get("failure") or "succeeded")
net.run("treasury", "statement", treasury, "ada")
taken = net.run("transfer", someone("thief"), 500, key=stolen)
say("the thief has", net.balance(someone("thief")) / COIN, "coins")
verdict(
    moved.returncode == 0 and taken.returncode == 0,
    "the coins of a waiting cash-out went to the retired key",
    "the request followed its member",
)
