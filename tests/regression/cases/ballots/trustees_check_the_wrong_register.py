"""Trustees vouch for a secret ballot whose roll comes from a register that nobody is shown, and which has
other code.

A founder deploys the project's three modules by hand, but has the ballots read a second register. In that one
the founder's keys stand in two of the three members' rows, and its module is not the project's. `treasury
members` shows the true register. The trustees join and decrypt, "yes" wins by the founder's two votes beside
Ada's one, and `ballot verify` calls the record of this treasury valid. With --control the fund reads that
second register too, and the trustees refuse.

Promise: "Trustees refuse a treasury whose register or ballots have ever run other code than the project's"
(tasks/secret-ballots.md).

Cause: `Reader::open` (crates/treasury/src/reader.rs) takes the register from the fund's `reads`, and never
compares it with the ballots'. So `check_code` (secret/trustee.rs) checks a register that the ballots do not
read.
"""

import json

from harness.addresses import sheet
from harness.case import CONTROL, WORK, say, verdict
from harness.coop import file
from harness.modules import section
from harness.net import Net, ballot

net = Net(block_time="100ms")
members, puppets = [net.user() for _ in range(3)], [net.user() for _ in range(2)]
ids, trustees = ("ada", "ben", "cy"), [net.user() for _ in range(2)]
shown, hidden = (
    net.treasury(sheet([(id, it[1], 1) for id, it in zip(ids, keys, strict=True)]))
    for keys in (members, [members[0], *puppets])
)
net.json("treasury", "trustees", "appoint", hidden["treasury"], "--id", "agm", *(it[1] for it in trustees))


def code(contract: str, more: bytes = b"") -> object:
    (WORK / "code.wasm").write_bytes(bytes.fromhex(net.get(f"/v1/contracts/{contract}/code")["code"]) + more)
    return WORK / "code.wasm"


other = code(hidden["register"], section("other", b"code"))
net.json("contract", "upgrade", hidden["register"], other, "--no-migration")
reads = (hidden if CONTROL else shown)["register"]
treasury = net.json("contract", "deploy", code(shown["treasury"]), "--reads", reads)["contract"]
net.json("contract", "call", treasury, "init", json.dumps({"ballots": hidden["ballots"]}))
say("the members are shown as", net.attempt("treasury", "members", treasury).stdout.split())

joined = [net.attempt("trustee", "join", treasury, "--id", "agm", key=key) for key, _ in trustees * 3]
is_vouched_for = False
if any(it.returncode for it in joined):
    say(joined[0].stderr)
elif net.run(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm")).returncode == 0:
    for (key, _), choice in zip([members[0], *puppets], ("no", "yes", "yes"), strict=True):
        net.json(*ballot(treasury, "vote", "mill", choice), key=key)
    for verb in "close", "tally":
        net.json(*ballot(treasury, verb, "mill"))
    for key, _ in trustees:
        net.attempt("trustee", "decrypt", treasury, "--id", "mill", key=key)
    record = file("record.json", net.attempt(*ballot(treasury, "export", "mill")).stdout)
    verified = net.run("treasury", "ballot", "verify", record, "--genesis", net.dir / "genesis.json")
    net.run("audit", "--genesis", net.dir / "genesis.json")
    is_vouched_for = '"yes" wins' in verified.stdout
verdict(is_vouched_for, "the trustees decrypted a ballot whose register has other code", "they refuse")
