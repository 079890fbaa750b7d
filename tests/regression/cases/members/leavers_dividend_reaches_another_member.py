"""A dividend pays a leaver's part to another member, whom the board has named as the owner of that key.

Ann's key was entered in Bob's row by mistake. The record date is kept, and Bob leaves. The board then finds
the slip, and corrects Ann's row to her key. The dividend by that record date pays Bob's part to the key that
the board has said is Ann's, with no warning. So she gets both parts, and Bob's statement says that he was
paid. A list with Bob's row is refused at the same moment, since he has no address. With --control Bob is
still a member when the slip is found, so both rows are corrected.

Promise: docs/reference/treasury.md, "Someone who leaves afterwards is still paid", "A payout goes to the
addresses that members have when it begins to run", and `correct`: the address "is free for its real owner".
Cause: contracts/register/src/stated.rs, Edit::correct, takes the address from the leaver and notes no move
for them. So contracts/treasury-core/src/payees.rs, Forwarding::look_up, finds nothing, and Payout::send pays
the old address.
"""

from harness.addresses import someone
from harness.case import CONTROL, say, verdict
from harness.coop import COIN, file
from harness.net import Net

net = Net()
_, anns_key = net.user(0)
sheet = f"member,shares,address\n1001,10,\n1002,20,{anns_key}\n1003,30,{someone('carol')}\n"
at = net.treasury(file("members.csv", sheet))["treasury"]


def do(verb: str, *more: object) -> None:
    assert net.run("treasury", verb, at, *more).returncode == 0


do("record-date", "--id", "2027")
if CONTROL:
    do("correct", 1002, someone("bob"))
today = file("today.csv", "member,shares\n1002,remove\n")
do("import", today, "--changes", "--members", 2, "--total-shares", 40, "--leaving", 1, "--yes")
if net.run("treasury", "correct", at, 1001, anns_key).returncode:
    verdict(False, "", "the correction waits until the leaver has another address")
listed = (file("list.csv", "member,amount\n1002,1\n"), "--rows", 1, "--total", 1)
net.run("treasury", "pay", at, *listed, "--id", "l", "--dry-run")
if net.run("treasury", "dividend", at, 600, "--record", "2027", "--id", "d27").returncode:
    verdict(False, "", "the dividend waits until the leaver has an address")
net.run("treasury", "statement", at, 1002)
got = net.balance(anns_key) / COIN
say("Ann is due 100, and has", got)
verdict(
    got != 100, f"Ann is due 100 and got {got}, which includes the leaver's part", "Ann got only her own part"
)
