"""A dividend pays lost keys although the board had replaced them first, and neither command says a word.

A wallet service has lost the keys of 1,000 members, Ada among them. The board gives them new ones with `rekey
--file`, which is a long call. Some blocks after that has begun, it pays the dividend. The dividend is not
made to wait, is not warned, and pays the lost keys. The `rekey` lands while the dividend still runs, so the
board could still stop that. But it ends with success, and without its warning "a payout began just before
this change". With --control the dividend is paid after the `rekey` has ended.

Promise: docs/reference/treasury.md, dividends follow a member to a new address, and "if a key is lost
meanwhile, stop the payout". The commands refuse or warn whenever a payout will still pay an old address
(`move_pays_the_retired_key`).

Cause: no payout asks whether the register has a running or waiting call (`Ahead::read` reads only the fund's
line). `OldKeys::check_again` (crates/cli/src/commands/treasury/old_keys.rs) should then warn, but it trusts
`totals_at`, and `Edit::begin_approved` (contracts/register/src/members.rs) dates a revision by the block in
which its call *began*. So a payout that began later seems to have the new addresses. One that has ended by
then is not looked for at all.
"""

from subprocess import PIPE

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, spawn, verdict, wait_for
from harness.coop import COIN, file
from harness.net import Net

net, lost, others = Net(block_time="200ms"), someone("lost"), crowd(20_000)
made = net.treasury(sheet([("ada", lost, 20_000), *others]))
treasury, ids = made["treasury"], ["ada", *(it[0] for it in others[:999])]
keys = file("keys.csv", "member,new\n" + "".join(f"{id},{someone(id)}\n" for id in ids))


def running(contract: str) -> str:
    return str(net.get(f"/v1/accounts/{contract}?at=confirmed").get("computation") or "")


def units(id: str) -> int:
    return int((net.get(f"/v1/transactions/{id}").get("progress") or {}).get("units", 0))


words = ("treasury", "rekey", treasury, "--file", keys, "--rows", len(ids))
rekey = spawn(*net.command(*words), stdout=PIPE, stderr=PIPE, text=True)
wait_for(lambda: running(made["register"]), 60, "the start of the rekey")
change = running(made["register"])
wait_for(lambda: net.status(change) != "running" if CONTROL else units(change) > 20_000, 60, "its progress")
paying = net.run("treasury", "dividend", treasury, 1000, "--id", "d27", "--tip", 0, "--wait", "none")
said = "".join(rekey.communicate(timeout=120))
say(
    f"the rekey ends with exit {rekey.returncode}, and the dividend",
    "runs" if running(treasury) else "has ended",
)
print(said)
if paying.returncode == 0:
    net.json("treasury", "dividend", treasury, 1000, "--id", "d27")
say(
    f"Ada's lost key has {net.balance(lost) / COIN} coins, and her new one "
    f"{net.balance(someone('ada')) / COIN}"
)
verdict(
    net.balance(lost) and rekey.returncode == 0 and "old address" not in paying.stderr + said,
    "the lost keys were paid after their rekey had begun, and nobody was told",
    "the new keys were paid, or the board was told",
)
