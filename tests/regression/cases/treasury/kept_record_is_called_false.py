"""A true record of a secret ballot is refused as false, once the chain has had a later change.

The producers have changed, so `verify` asks for the committee that `status` prints. The record was exported
before a change of the price. It is enough that the refusal says to export it again. With --control the price
stays.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.changing import Changing
from harness.coop import file
from harness.net import ballot
from harness.operating import seat

net = Changing(1, 1, block_time="200ms")
key, ada = net.user()
treasury = net.treasury(sheet([("ada", ada, 1)]))["treasury"]
trustees, meeting = [net.user() for _ in range(2)], (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees), "--threshold", 2)
for trustee, _ in trustees * 3:
    net.json("trustee", "join", *meeting, key=trustee)
net.json(*ballot(treasury, "open", "mill", "Sell the mill?", "--secret", "agm", "--by-shares"))
net.json(*ballot(treasury, "vote", "mill", "yes"), key=key)
for verb in "close", "tally":
    net.json(*ballot(treasury, verb, "mill"))
for trustee, _ in trustees:
    net.json("trustee", "decrypt", treasury, "--id", "mill", key=trustee)
seat(net, [0], 1)
record = file("record.json", net.attempt(*ballot(treasury, "export", "mill")).stdout)

assert CONTROL or net.change("--set", "unit_price=2")
trusted = ("--genesis", net.dir / "genesis.json", "--committee", net.chain()["committee"])
done = net.run("treasury", "ballot", "verify", record, *trusted)
verdict(done.returncode and "export" not in done.stderr, "a true record is called false", "it is not")
