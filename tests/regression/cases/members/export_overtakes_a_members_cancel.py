"""A member's cancel of a cash-out is overtaken by an export that began later, so the bank pays what she had
cancelled.

Ada has asked for 500, and then learns that her bank account is in a fraudster's hands. She cancels while a
dividend runs, so her cancel waits in a final block. Only after that an officer runs `bank export`. It lists
her payment with no word of the cancel, and its closing passes the cancel in the fund's line. Her cancel
fails, and the file pays her account. With --control a clerk exports, whose closing keeps its place in the
line.

Promise: docs/tasks/member.md, "Until that run, Cancel it gives you the money back. While the cooperative is
paying its members, a request or a cancel waits for that to end". The brief says that waiting transactions
"are never dropped".

Cause: the fund declares `goes_first` (contracts/fund/src/lib.rs), so every call of an officer passes those of
members. `cancel` (contracts/fund/src/cash_outs.rs) then judges by the stage, and not by when a block held it,
as a vote does. `bank_export::run` (crates/cli) does not look at the line, and writes the file as soon as the
run is final.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import COIN, file
from harness.net import Net
from harness.statements import confirmed

net = Net(block_time="400ms")
(ada, adas), (ben, bens), (clerk, clerks) = net.user(501), net.user(), net.user()
treasury = net.treasury(sheet([("ada", adas, 0), ("ben", bens, 1), *crowd(20_000)]))["treasury"]
net.json("treasury", "appoint", treasury, clerks, "--clerk")
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
for key in (ada, ben):
    net.json("treasury", "cash-out", treasury, 500, "--id", "may", key=key)
reference = net.json("treasury", "statement", treasury, "ada")["cash_outs"][0]["reference"]
details = file("details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\nben,Ben,BE68539007547034\n")
payer = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
export = confirmed(
    net, "treasury", "bank", "export", treasury, details, "--id", "may", "--out", WORK / "may.xml", *payer
)

net.begin("running", "treasury", "dividend", treasury, 1000, "--id", "d27")
cancel = net.begin("waiting", "treasury", "cash-out", treasury, "--cancel", reference, key=ada)
held = net.get(f"/v1/transactions/{cancel}")["waiting"]["held_height"]
assert net.reach(held + 1) and net.status(cancel) == "waiting", "the dividend ended too soon"
say(f"her cancel is in block {held}, which is final")
net.run(*export, key=clerk if CONTROL else net.key)

ended = net.ended(cancel)
say("her cancel has", ended["status"], (ended.get("failure") or {}).get("message", ""))
is_paid = (WORK / "may.xml").exists() and "NL91ABNA0417164300" in (WORK / "may.xml").read_text()
say(
    f"she has {net.balance(adas) / COIN} coins, and the file "
    f"{'pays' if is_paid else 'does not pay'} her account"
)
verdict(
    is_paid, "a cash-out that was cancelled before the export began is in the bank's file", "it was cancelled"
)
