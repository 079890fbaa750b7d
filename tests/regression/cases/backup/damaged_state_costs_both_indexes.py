"""One bad sector of an archive's state makes it throw away both of its sound indexes.

Until its state has been fetched again, the node stands at block 0. Both indexes take that for a chain that
has gone back. The index by account is deleted, with a warning that a block has diverged, and the whole chain
is run again. The index of receipts reads every block since the genesis again before the node answers
anything, and then holds each entry twice. --control leaves the sector alone.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net
from harness.signing import Account, transfer

net = Net(2, 1, "50ms", settings=["chain.keep_blocks=64"], start=False)
net.set(2, "archive", "true")
net.up()
sender = Account(net, 10**15)
for first in range(0, 20_000, 1000):
    sender.send(*[transfer(someone(str(it)), 1) for it in range(first, first + 1000)])
assert net.reach(1100, 2)
net.stop(2)


def receipts_kilobytes() -> int:
    return sum(it.stat().st_size for it in (net.home(2) / "data" / "history").glob("run-*")) >> 10


before = receipts_kilobytes()
(pack,) = [it for it in net.files(2, "state-*.pack") if it.parent.name == "chain"]
if not CONTROL:
    with open(pack, "r+b") as file:
        file.seek(file.read().rindex(as_stored(decode(someone("77")))) // 512 * 512)
        file.write(bytes(512))
net.start(2)
assert net.ready(2) == "ready" and net.reach(net.height() + 60, 2)
say(net.log(2, 12))
say(f"the index of receipts took {before} KB, and takes {receipts_kilobytes()} KB")
verdict(
    "afresh=true" in net.whole_log(2), "the index by account was deleted", "the index by account was kept"
)
