"""A dividend by bank that is stopped and paid again takes a new record date, so a leaver goes unpaid.

The clerk proposes a dividend with --bank. Then one member leaves and another joins. While the payout runs,
the board stops it, as the manual says to do for a lost key, and the clerk runs the very same command again.
It makes a new record from today's register and says nothing of that. The leaver gets nothing, and the joiner
is paid. A dividend in coins keeps its date here (F1153, F2030). With --control the payout is not stopped.

Promise: docs/reference/treasury.md, "Someone who leaves afterwards is still paid, and someone who joins is
not", and "A proposal keeps its record date even if it lapses and is proposed again". Cause:
crates/treasury/src/bank/drafting.rs, Request::draft_with, drafts Rows::Dividend from the present register
even if an `earlier` record exists. The seal then differs, Request::draft takes a new salt, and
BankArgs::propose (bank_payout.rs) goes on, since require_none_pending sees no lapsed proposal.
"""

import json
import os

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.coop import Coop, file

os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
coop = Coop(members=3000, sets=["block_units=500", "max_live=10"])
net, leaver = coop.net, coop.account(1002)
clerk, clerks_address = net.officer()
coop.do("appoint", clerks_address, "--clerk")
ann, bob = (key for key, _ in net.board(coop.at, 3, 2)[:2])
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
bank = ("--bank", details, "--bank-rows", 1, "--payer", "Co-op", "--iban", "DE89370400440532013000")
dividend = ("dividend", 9_000, "--id", "d27", *bank, "--new", 1)

proposal = coop.do(*dividend, key=clerk)["proposal"]
today = file("today.csv", "member,shares,address\n1002,remove,\n9001,10,new\n")
for officer in (ann, bob):
    counts = ("--members", 3000, "--total-shares", 30_000, "--leaving", 1)
    coop.do("import", today, "--changes", *counts, key=officer)
coop.do("approve", proposal, "--new", 1, key=ann)
payout = net.begin("running", *coop.words("approve", proposal, "--new", 1), key=bob)
if not CONTROL:
    for officer in (ann, bob):
        coop.do("stop", key=officer)
    wait_for(lambda: net.status(payout) != "running")
    assert not coop.do("show", "--at", "confirmed")["dividends"]
    again = net.attempt("--json", *coop.words(*dividend), key=clerk)
    say("the same command again:", again.stderr, again.stdout)
    if again.returncode:
        verdict(False, "", "the command refuses to move the record date")
    for officer in (ann, bob):
        coop.run("approve", json.loads(again.stdout)["proposal"], "--new", 1, key=officer)
net.ended(payout)
wait_for(lambda: coop.do("show")["dividends"])
got = {"leaver": coop.coins(leaver), "joiner": coop.coins(coop.account(9001))}
verdict(got != {"leaver": 3, "joiner": 0}, f"the record date has moved: {got}", "the record date stayed")
