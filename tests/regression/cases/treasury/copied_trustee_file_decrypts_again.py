"""Trustees decrypt a second tally of one ballot, with the copies that they made on joining.

A ballot is decrypted, and the chain is then restarted from before its last vote. The two results differ by
that vote. With --control the trustees use the files with which they decrypted before.
A new meeting then holds the ballot again, and its key outlasts a lossless restart.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.disks import roll_back, snapshot
from harness.net import ballot
from harness.operators import Operators
from harness.runbook import assemble, card, join

net = Operators(1)
voters = [net.user() for _ in range(4)]
trustees = voters[:2]
treasury = net.treasury(sheet([(str(id), it[1], 1) for id, it in enumerate(voters)]))["treasury"]
net.json("treasury", "trustees", "appoint", treasury, "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", treasury, "--id", "agm", key=key)
copies = {it: it.read_bytes() for key, _ in trustees for it in key.parent.glob("*.trustee")}
assert len(copies) == len(trustees)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--one-member-one-vote"))
for (key, _), choice in zip(voters[:3], ("yes", "no", "yes"), strict=True):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)
net.kill(0)
files = snapshot(net, 0)
net.start(0)
assert net.whole(0)


def result(id: str = "mill") -> str:
    net.json(*ballot(treasury, "close", id))
    net.json(*ballot(treasury, "tally", id))
    trust = ("--committee", net.get("/v1/chain")["committee"])
    for key, _ in trustees:
        net.attempt("trustee", "decrypt", treasury, "--id", id, *trust, key=key)
    return net.run(*ballot(treasury, "show", id)).stdout


net.json(*ballot(treasury, "vote", "mill", "no"), key=voters[3][0])
assert "no: 2 votes" in result()
net.kill(0)
roll_back(net, 0, files)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready", net.log(0, 6)
if not CONTROL:
    for file, content in copies.items():
        file.write_bytes(content)
is_exposed = "no: 1 vote" in result()

# The old key opens no ballot that it could never decrypt, and a new meeting works.
late = net.run(*ballot(treasury, "open", "mill-2", "Sell the mill?", "--secret", "agm"))
assert is_exposed or "restarted with a loss" in late.stderr, late
net.json("treasury", "trustees", "appoint", treasury, "--id", "new", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", treasury, "--id", "new", key=key)
net.json(*ballot(treasury, "open", "again", "Sell the mill?", "--secret", "new"))
for key, _ in voters:
    net.json(*ballot(treasury, "vote", "again", "yes"), key=key)
net.stop(0)
join(net, 0, assemble(net, [card(net, 0)])["hash"])
net.start(0)
assert net.whole(0)
assert [it.get("declares_loss", False) for it in net.get("/v1/chain")["changes"]] == [True, False]
assert "yes: 4 votes" in result("again")
verdict(is_exposed, "a second tally was decrypted", "the trustees refuse a second tally")
