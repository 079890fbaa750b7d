"""An archive refuses a history that its index holds whole, if the last entry lies in a given-up block.

An archive loses one old segment, which nobody else has, and its operator gives it up as the manual says.
The index by account still has every entry. But a page's cursor now names the hash of its last entry's
block, which `Statements::cursor` reads from that block. So the history, the events and the books of a
treasury whose last payment lies in the gap wait 8 s and fail with 410. Release 0.4.0 answers. With
--control the lost segment is a later one.
"""

from harness.case import CONTROL, say, until, verdict
from harness.coop import Coop
from harness.loopback import http
from harness.net import Net

net = Net(block_time="20ms", settings=["chain.archive=true", "chain.keep_blocks=16"])
assert net.reach(65)
coop = Coop(net=net)
coop.do("dividend", 900, "--id", "q1")
history = f"{net.api(0)}/v1/accounts/{coop.at}/history"
assert net.reach(1100)
entries = until(lambda: http(history)[1].get("entries"), 30)
net.stop(0)
net.files(0, "whole-*")[(entries[-1]["height"] - 1) // 64 + CONTROL].unlink()
net.up()
net.forget_missing(0)
status, reply = http(history, timeout=30)
say("the history gives", status, str(reply)[:200])
books = coop.run("books")
verdict(reply.get("entries") != entries or books.returncode, "the history is refused", "the history is whole")
