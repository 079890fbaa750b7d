"""A cooperative's year that has a restart of the chain. It ends amid a dividend, with calls waiting.

It leaves both kinds of backup in the folder that it is given, with the keys and what must come of the open
calls. Run it by chain.py.
"""

import json
import os
import shutil
import sys
import time
from pathlib import Path

from harness.addresses import someone
from harness.case import WORK, capture, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade, with_memory
from harness.coop import Coop, file
from harness.modules import SPIN, module, section
from harness.operating import await_backup, change, name_place, seat
from harness.operators import Operators
from harness.runbook import restart
from harness.signing import COIN, Account, call, cancel, top_up, transfer
from harness.statements import confirmed

MEMBERS, folder = 1_500, Path(sys.argv[1]).resolve()
PAYER = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
DETAILS = file(
    "details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n1002,Ben,DE02120300000000202051\n"
)
os.environ["MARROWGATE_RECORDS"] = str(WORK / "records")
# The blocks are dated in the past, or a restored node would wait for them.
os.environ["LD_PRELOAD"] = str(next(Path("/usr/lib").rglob("libfaketime.so.1")))
os.environ.update(FAKETIME="-7y", FAKETIME_DONT_FAKE_MONOTONIC="1")
net = Operators(
    1, 1, "2s", sets=["block_units=500", "max_live=10"], settings=["chain.archive=true"], start=False
)
name_place(net, 1, WORK / "continuous", state_blocks=256)
net.up()
coop = Coop(MEMBERS, net)
change(net, [0], "--set", "block_time_ms=200")
ann, bob, cat = (net.officer() for _ in range(3))


def both(verb: str, *more: object) -> None:
    coop.do("approve", coop.do(verb, *more, key=ann[0])["proposal"], key=bob[0])


def members_and_their_keys() -> list[tuple[Path, str]]:
    members = []
    for member in range(1001, 1005):
        key, _ = coop.new_key(f"{member}.json")
        net.json("claim", coop.invite(member, "--delay", "2s")["links"][0]["link"], key=key)
        members.append((key, coop.account(member)))
        net.json("transfer", members[-1][1], 100, "--memo", f"welcome, {member}")
    coop.invite(1005, "--expires", "2s")
    coop.invite(1006)
    net.json("transfer", coop.account(1005), 7)
    (key, account), (phone, phone_at) = members[0], coop.new_key("phone.json")
    net.json("account", "add-key", phone_at, "--account", account, key=key)
    for verb in ("drop-key", "keep-key", "drop-key"):
        net.json("account", verb, phone_at, "--account", account, key=key)
    net.json("account", "object", "--account", account, key=phone)
    for side in (key, phone):
        net.json("account", "end-dispute", "--account", account, key=side)
    net.json("account", "drop-key", phone_at, "--account", account, key=phone)
    return members


def motions() -> None:
    both("allowance", "0.5", "--period", "1day")
    both("void", 1006)
    both("take-back", 1005)
    both("take-back", "--sponsor")
    coop.do("sponsor", 100)
    both("replace-key", 1004, someone("heir"))
    both("replace-key", 1003, someone("fraud"))
    for verb in ("object", "withdraw-objection"):
        net.json("account", verb, "--account", members[2][1], key=members[2][0])
    coop.do("revoke", coop.do("replace-key", 1002, someone("fraud"), key=ann[0])["proposal"], key=ann[0])
    coop.do("replace-key", 1007, someone("late"), key=cat[0])


def payments() -> None:
    rows = "member,amount,withheld,retained,note\n1001,10,2.5,1,first\n1002,20,5,0,second\n"
    totals = ("--rows", 2, "--total", 30, "--total-withheld", 7.5, "--total-retained", 1)
    both("pay", file("refunds.csv", rows), "--id", "refund", *totals)
    both("dividend", 900, "--id", "q1", "--round-to", "0.01", "--withhold", 25, "--title", "First quarter")
    both("move-shares", 1001, 1002, 5, "--id", "form-1")
    both("move-shares", 1002, 1001, 5, "--id", "form-2")
    both("bank offer", "--currency", "EUR")
    for key, account in members[:2]:
        coop.do("cash-out", 20, "--account", account, key=key)
    export = coop.words(
        "bank export", DETAILS, "--id", "may", "--out", WORK / "run.xml", *PAYER, "--key", ann[0]
    )
    net.json(*confirmed(net, *export))
    reference = capture(r"([0-9A-F]{8}-\d+)", net.attempt(*coop.words("bank list")).stdout)
    both("bank return", reference, "--id", "returns")


def pots_and_the_bank() -> None:
    both("pot add", "tax", 5, "--id", "owed")
    both("pot release", "equity", 1, "--id", "freed")
    both("withdraw", someone("tax office"), 20, "--from", "tax", "--id", "tax-q1")
    rows = file("prizes.csv", "member,amount\n1001,30\n1002,40\n1003,50\n")
    by_bank = ("--bank", DETAILS, "--bank-rows", 2, *PAYER, "--new", 2)
    made = coop.do("pay", rows, "--id", "prizes", "--rows", 3, "--total", 120, *by_bank, key=ann[0])
    coop.do("approve", made["proposal"], "--new", 2, key=bob[0])
    coop.do("bank files", "--id", "prizes", "--out", WORK / "files", key=ann[0])
    (sent,) = (WORK / "files").glob("*.xml")
    reference = capture(r"<EndToEndId>(.*?)<", sent.read_text())
    both("bank return", reference, "--of", "prizes", "--rows", 1, "--total", 30, "--id", "unpaid")
    both("withdraw", someone("issuer"), 40, "--from", "prizes", "--id", "settled")


def the_register() -> None:
    coop.do("record-date", "--id", "spring", key=ann[0])
    both("rename", 1010, "A1010")
    both("rekey", 1011, someone("new key"))
    both("correct", 1012, someone("right key"))
    both("move-shares", 1013, 1014, 5, "--id", "form-3")
    both("dividend", 300, "--id", "spring", "--record", "spring")
    both("move-shares", 1014, 1013, 5, "--id", "form-4")


def a_secret_ballot() -> None:
    trustees, meeting = [net.user() for _ in range(3)], (coop.at, "--id", "agm")
    both("trustees appoint", "--id", "agm", *(it[1] for it in trustees), "--threshold", 2)
    for key, _ in trustees * 3:
        net.json("trustee", "join", *meeting, key=key)
    both("ballot open", "--id", "mill", "Sell the mill?", "--secret", "agm")
    for (key, account), answer in zip(members[:2] * 2, ("yes", "yes", "no", "no"), strict=True):
        coop.do("ballot vote", "--id", "mill", answer, "--account", account, key=key)
    both("ballot close", "--id", "mill")
    coop.do("ballot tally", "--id", "mill", key=ann[0])
    for key, _ in trustees[:2]:
        net.json("trustee", "decrypt", coop.at, "--id", "mill", key=key)
    assert '"no" wins' in net.attempt(*coop.words("ballot show", "--id", "mill")).stdout


def ballots() -> None:
    slate = file("candidates.csv", "candidate\nAda\nBen\nCy\n")
    both("ballot open", "--id", "accounts", "Approve the accounts?")
    both("ballot open", "--id", "board", "Who shall sit?", "--candidates", slate, "--seats", 2)
    for (key, account), answer in zip(members[:3], ("yes", "no", "yes"), strict=True):
        coop.do("ballot vote", "--id", "accounts", answer, "--account", account, key=key)
        coop.do("ballot vote", "--id", "board", "Ada", "Cy", "--account", account, key=key)
    for ballot in ("accounts", "board"):
        both("ballot close", "--id", ballot)
        coop.do("ballot tally", "--id", ballot, key=ann[0])


def contracts() -> None:
    author = Account(net, 10_000 * COIN)
    keep = """(drop (call $input (i32.const 8) (i32.const 4)))
      (call $storage_set (i32.const 0) (i32.const 0) (i32.const 8) (i32.const 4))
      (call $event (i32.const 0) (i32.const 4) (i32.const 8) (i32.const 4))"""
    work = """(func (export "work") (local $i i32) (loop $again (br_if $again
      (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 200000)))))"""
    old = module(f"""(memory 1) (data (i32.const 0) "kept") {SPIN} {work} (func (export "keep") {keep})
      (func $deep unreachable) (func (export "fail") (call $deep))""")
    old += CALLABLE
    (callee,) = deploy_all(author, [old], upgradable=True)
    relay = f"""(memory 1) (data (i32.const 0) {addresses([callee])}) (data (i32.const 128) "\\03") {SPIN}
      (func (export "relay") (drop (call $input (i32.const 32) (i32.const 4)))
        (drop (call $call (i32.const 0) (i32.const 32) (i32.const 4) (i32.const 32) (i32.const 4)
          (i32.const 128) (i32.const 0) (i32.const 0))))
      (func (export "sprawl") (local $at i32) (drop (memory.grow (i32.const 63))) (loop $next
        (i32.store (local.get $at) (local.get $at)) (br_if $next
          (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 16384))) (i32.const 4194304)))))"""
    caller = author.deploy(module(relay))
    for method, status in ((b"keep", "succeeded"), (b"fail", "")):
        assert author.do(call(caller, "relay", method, units=400, value=9))["status"].startswith(status)
    assert author.do(call(callee, "fail", units=400))["status"] == "failed"
    assert author.do(with_memory(call(caller, "sprawl", units=10**5), 4))["status"] == "succeeded"
    # A callable contract's migration must fit a first run.
    for migration, status in (("work", "failed"), ("nop", "succeeded")):
        order = upgrade(callee, old, old + section("version", b"2"), migration, 10**5)
        ids = author.send(order, call(caller, "relay", b"keep", units=400, value=9))
        assert [net.ended(id)["status"] for id in ids] == [status, "succeeded"]
    for is_stopped in (False, True):
        id, endless = author.sign(call(caller, "main", units=10**5))
        author.post([(id, endless)])
        wait_for(lambda: net.status(id) == "running")  # noqa: B023
        author.send(call(caller, "nop"), transfer(caller, 1))
        author.do(top_up(endless["nonce"], 2 * 10**5, 1))
        if is_stopped:
            key = file(
                "author.json", json.dumps({"address": author.address, "seed": bytes(author.key).hex()})
            )
            key.chmod(0o600)
            net.json("contract", "authority", caller, coop.at, key=key)
            for officer in (ann, bob):
                net.json("contract", "stop", caller, key=officer[0])
        else:
            author.do(cancel(endless["nonce"]))
        assert net.ended(id)["status"] == "failed"
    net.json("contract", "authority", callee, coop.at, key=key)
    (WORK / "third.wasm").write_bytes(old + section("version", b"3"))
    for officer in (ann, bob):
        net.json("contract", "upgrade", callee, WORK / "third.wasm", key=officer[0])
    for verb in ("reserve", "unreserve"):
        net.json("contract", verb, caller, key=net.dir / "steward.json")


members = members_and_their_keys()
coop.do("officers", ann[1], bob[1], cat[1], "--threshold", 2)
time.sleep(2)
motions()
change(net, [0], "--set", "unit_price=2")
payments()
pots_and_the_bank()
the_register()
a_secret_ballot()
restart(net, [0], followers=[1])
assert net.whole(0) and net.whole(1)
seat(net, [0], 1)
ballots()
contracts()
change(net, [1, 0], "--remove", "node0")
change(net, [1], "--set", "block_time_ms=1000")

payee, accounts = someone("payee"), [coop.account(it) for it in (1001, 1500, 1000 + MEMBERS)]
due = {it: str(net.balance(it) + 600 * COIN // MEMBERS) for it in accounts} | {payee: str(3 * COIN)}
last = [("dividend", 600, "--id", "q2"), *(("withdraw", payee, it, "--id", f"w{it}") for it in (1, 2))]
proposals = [coop.do(str(verb), *more, key=ann[0])["proposal"] for verb, *more in last]
states = ("running", "waiting", "waiting")
calls = [
    net.begin(at, *coop.words("approve", it), key=bob[0]) for at, it in zip(states, proposals, strict=True)
]
folder.mkdir(parents=True)
await_backup(net, 1, net.height(1))
shutil.copytree(WORK / "continuous", folder / "continuous")
net.json("backup", "--home", net.home(1), folder / "backup", api=net.api(1))
assert [net.status(it) for it in calls] == list(states)
shutil.copy(net.home(1) / "key.json", folder / "producer.json")
for name in "timeline", "committee":
    shutil.copy(net.home(1) / name, folder)
(folder / "story.json").write_text(json.dumps({"calls": calls, "balances": due}, indent=2) + "\n")
verdict(False, "the year is recorded")
