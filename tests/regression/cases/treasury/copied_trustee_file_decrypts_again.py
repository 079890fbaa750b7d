"""Trustees decrypt a second tally of one ballot, with the copies that they made on joining.

A ballot is decrypted, and the chain is then restarted from before its last vote. The two results differ by
that vote. With --control the trustees use the files with which they decrypted before.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.disks import roll_back, snapshot
from harness.net import ballot
from harness.operators import Operators

net = Operators(1)
voters = [net.user() for _ in range(3)]
trustees = voters[:2]
treasury = net.treasury(sheet([(str(id), it[1], 1) for id, it in enumerate(voters)]))["treasury"]
net.json("treasury", "trustees", "appoint", treasury, "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", treasury, "--id", "agm", key=key)
copies = {it: it.read_bytes() for key, _ in trustees for it in key.parent.glob("*.trustee")}
assert len(copies) == len(trustees)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--one-member-one-vote"))
for (key, _), choice in zip(trustees, ("yes", "no"), strict=True):
    net.json(*ballot(treasury, "vote", "mill", choice), key=key)
net.kill(0)
files = snapshot(net, 0)
net.start(0)
assert net.whole(0)


def result() -> str:
    net.json(*ballot(treasury, "close", "mill"))
    net.json(*ballot(treasury, "tally", "mill"))
    trust = ("--committee", net.get("/v1/chain")["committee"])
    for key, _ in trustees:
        net.attempt("trustee", "decrypt", treasury, "--id", "mill", *trust, key=key)
    return net.run(*ballot(treasury, "show", "mill")).stdout


net.json(*ballot(treasury, "vote", "mill", "no"), key=voters[2][0])
assert "no: 2 votes" in result()
net.kill(0)
roll_back(net, 0, files)
net.start(0, trust_disk=True)
assert net.ready(0, 60) == "ready", net.log(0, 6)
if not CONTROL:
    for file, content in copies.items():
        file.write_bytes(content)
verdict("no: 1 vote" in result(), "a second tally was decrypted", "the trustees refuse a second tally")
