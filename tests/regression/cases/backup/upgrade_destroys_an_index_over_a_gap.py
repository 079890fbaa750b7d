"""This release destroys all histories and books, on an archive that has given up old blocks.

An archive of 0.4.0 loses one old segment, which nobody else has, and its operator gives it up as the manual
says. Its index by account was made earlier, so histories, events and `treasury books` stay whole, and go on
growing. This release throws that index away at its first start, unasked, and makes it again from the
genesis. That ends at the gap, so all three answer 503 for ever, for new payments too. Going back to 0.4.0
does not bring them back, and no backup holds the index. With --control no segment is lost.
"""

from harness.case import BINARY, CONTROL, fourth_release, say, until, verdict
from harness.coop import Coop
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"], binary=fourth_release())
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "q1")
assert net.reach(1100, seconds=120)
history = f"{net.api(0)}/v1/accounts/{coop.at}/history"
assert until(lambda: http(history)[0] == 200, 30)
net.stop(0)
if not CONTROL:
    net.files(0, "whole-*")[1].unlink()
net.up()
if not CONTROL:
    net.forget_missing(0)
coop.do("dividend", 300, "--id", "q2")
assert coop.run("books").returncode == 0


def listed() -> tuple[object, object]:
    events = net.get(f"/v1/contracts/{coop.at}/events").get("events")
    return http(history)[1].get("entries"), events


def outlives_a_start(amount: int) -> bool:
    before = listed()
    assert all(before)
    net.stop(0)
    net.up()
    if not until(lambda: http(history)[0] == 200, 15) or listed() != before:
        say("it answers", str(http(history))[:200], net.log(0, 3))
        return False
    coop.do("dividend", amount, "--id", f"q{amount}")
    return all(new and new != old for new, old in zip(listed(), before, strict=True))


net.binary = BINARY
is_whole = outlives_a_start(30) and outlives_a_start(60) and coop.run("books").returncode == 0
verdict(not is_whole, "the upgrade has destroyed the histories and the books", "they outlive the upgrade")
