"""A sound continuous backup that runs past a restart's base restores up to 1,024 blocks short, or nothing at
all.

Two sites keep a continuous backup each, as docs/tasks/backups.md advises. All disks are lost while site B is
out of reach, so the chain is restarted from A's backup. B's has a few blocks more, which the restart declares
lost. Before a new backup exists, the disks are lost again, and A's backup too. The homes have their file
`timeline`, as the manual demands. `backup verify` accepts B's backup. `restore`, without --partial, says that
it "counts only up to block" BASE, but stops at the backup's saved state, and exits 0. The blocks from there
to the base "were final and could not be restored. Unless a peer has them, a restart of the chain gives them
up". So the operator gives up payments that were final before the base, and that the backup holds with their
certificates. With --far, B has also sent a state from after the base, and `restore` then takes no block at
all from it.

The promises are D1, D7 and D17: a backup of an earlier timeline counts up to the base. The cause is
`Source::end_at_fork` in archive/src/backup/source.rs, which seeks a proof by `BlockLog::final_certificate`.
`Unpacker` (parcel.rs) logs a finality record only for the last block, and keeps the other certificates in the
blocks' confirmations, so none is found. `due` and the tip then fall to the last checkpoint's, or to none, and
`check_complete` misses nothing. With --control B's backup is a single one of the same blocks, which restores.
"""

import json
import shutil
import sys

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.changing import Changing
from harness.operating import await_backup, lose_disks, name_place
from harness.runbook import restart

net, is_far = Changing(4, 2, "100ms", start=False), "--far" in sys.argv
site_a, site_b, nightly = WORK / "site-a", WORK / "site-b", WORK / "nightly"
for i, place in (4, site_a), (5, site_b):
    place.mkdir()
    name_place(net, i, place, state_blocks=64 if is_far else 1024)
net.up()
assert net.reach(10)
net.json("backup", "--home", net.home(0), nightly)
assert net.reach(140)
height = net.json("transfer", someone("ann"), 5)["ended_height"]
await_backup(net, 4, height + 20)
net.kill(4)
await_backup(net, 5, net.height() + (250 if is_far else 3))
if CONTROL:
    net.json("backup", "--home", net.home(5), site_b := WORK / "single")

lose_disks(net)
net.restore(0, site_a)
base = restart(net, range(4))["height"]
assert all(net.whole(i) for i in range(4))
lose_disks(net, 0, 1, 2, 3)
shutil.rmtree(site_a)

assert net.json("backup", "verify", site_b)["final_height"] > base > height
say("a payment was final in block", height, "and the base is", base)
net.run("restore", "--home", net.home(1), site_b)
done = net.run("--json", "restore", "--home", net.home(0), nightly, site_b)
verdict(
    done.returncode != 0 or json.loads(done.stdout)["final_height"] < height,
    "a sound backup does not restore a payment that was final before the restart's base",
    "the backup restores the blocks up to the base",
)
