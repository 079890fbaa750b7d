"""A home with a damaged state can no longer be restored from a later, sound backup.

A chain has given up a segment. An archive's state has a bad sector, and it is stopped. Its operator restores
it from a new backup of the producer, whose state lies within a segment, as under load. That backup is enough
by itself. But to prove some receipts `restore` now mends the home's state, cannot read that back, and fails
half way at every try. With --control no sector is bad.
"""

from harness.addresses import as_stored, decode, someone
from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net
from harness.signing import Account, transfer

settings = ["chain.archive=true", "chain.keep_blocks=16", "chain.checkpoint_bytes=4096"]
net = Net(1, 1, "50ms", settings=settings)
signer = Account(net, 10**15)
for first in range(0, 3000, 500):
    signer.send(*(transfer(someone(str(i)), 1) for i in range(first, first + 500)))
assert net.reach(400, 1)
net.stop()
for i in 0, 1:
    net.files(i, "whole-*")[1].unlink()
net.up()
net.forget_missing(0, 1)
net.stop(1)
for pack in [] if CONTROL else (net.home(1) / "data/chain").glob("state-*.pack"):
    data = bytearray(pack.read_bytes())
    while (at := data.find(as_stored(decode(someone("5")))) // 512 * 512) >= 0:
        data[at : at + 512] = bytes(512)
    pack.write_bytes(data)

assert net.reach((net.height() // 64 + 1) * 64 + 1)
for batch in range(3):
    net.ended(signer.send(*(transfer(someone(f"{batch} {i}"), 1) for i in range(100)))[-1])
net.json("backup", "--home", net.home(0), WORK / "backup")
net.json("backup", "verify", WORK / "backup")
words = ("restore", "--home", net.home(1), WORK / "backup")
is_restored = any(net.run(*words, *more).returncode == 0 for more in ([], ["--partial"]))
net.start(1)
say(state := net.ready(1, 30), net.log(1))
verdict(not is_restored, f"a sound backup does not restore the home, which ends with {state}", "it restores")
