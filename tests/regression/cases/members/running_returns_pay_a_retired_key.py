"""`rekey` says that a member's returned cash-outs will follow her, while the running call credits them to her
lost key.

The bank has rejected a run of 400 cash-outs, and the board has approved their return, which is a long call.
While that runs, Ada reports her key lost. `rekey` is not refused, as it is during any other payout. It prints
that her request "if it is refunded, goes to" her, and is done. Then the return lands, and her 500 coins go to
the retired address. With --control she reports it just before the return is approved.

Promise: docs/tasks/cash-outs.md, "If the member has since got a new key with `treasury rekey`, they go to
that".

Cause: `Ahead::note_running` (crates/treasury/src/ahead.rs) notes a running order only if its kind
`pays_members`, which `Returns` does not. So `OldKeys::check` (crates/cli/src/commands/treasury/old_keys.rs)
sees no payout.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import file
from harness.net import Net
from harness.signing import COIN, Account, call, sized
from harness.statements import confirmed

net, new = Net(block_time="1s"), someone("new")
(ada, lost), shop = net.user(501), Account(net, 1000 * COIN)
treasury = net.treasury(sheet([("ada", lost, 1), ("shop", shop.address, 1)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
net.json("treasury", "cash-out", treasury, 500, "--id", "may", key=ada)
for id in shop.send(*[call(treasury, "cash_out", sized(b"EUR"), units=250, value=COIN)] * 399):
    assert net.ended(id)["status"] == "succeeded"
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\nshop,Shop,BE68539007547034\n")
payer = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(
    *confirmed(
        net, "treasury", "bank", "export", treasury, details, "--id", "may", "--out", WORK / "may.xml", *payer
    )
)
references = [
    it.split(",")[0] for it in net.attempt("treasury", "bank", "list", treasury).stdout.splitlines()[1:]
]

rekey = ("treasury", "rekey", treasury, "ada", new, "--wait", "confirmed")
moved = net.run(*rekey) if CONTROL else None
returns = net.begin("running", "treasury", "bank", "return", treasury, *references, "--id", "rejected")
moved = moved or net.run(*rekey)
assert moved.returncode or net.status(returns) == "running" or CONTROL, "the return ended too soon"
assert net.ended(returns)["status"] == "succeeded"
say(f"her lost key has {net.balance(lost) / COIN} coins, and her new one {net.balance(new) / COIN}")
verdict(
    moved.returncode == 0 and net.balance(lost) > 500 * COIN,
    "the rekey was done, and the refund then went to the retired key",
    "the refund followed her, or the board was told",
)
