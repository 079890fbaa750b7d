"""A chain has given up some old blocks, and has a sound continuous backup. Every disk is lost, and the newest
manifest is cut short, as by a copy that was interrupted in it. `restore` advises `--partial`, which "takes
what is there". But it tries none of the sound manifests beside that one, and without a manifest it reads no
state. No block leads across the gap, so it succeeds with nothing. With --control that manifest is absent.
"""

import json

from harness.addresses import someone
from harness.case import CONTROL, WORK, say, verdict
from harness.gaps import lose_three_disks
from harness.operating import await_backup, lose_disks, name_place

net, place = lose_three_disks(keeps_pieces=False), WORK / "place"
net.forget_missing(0, 1, 2, 3)
net.stop(0)
name_place(net, 0, place)
net.start(0)
await_backup(net, 0, 1)
paid = net.json("transfer", someone("payee"), 5)["height"]
await_backup(net, 0, paid + 150)
lose_disks(net)
assert net.json("backup", "verify", place)["final_height"] >= paid

*earlier, newest = sorted(it for it in (place / "manifests").iterdir() if "#" not in it.name)
say(len(earlier), "earlier manifests are sound")
if CONTROL:
    newest.unlink()
else:
    newest.write_bytes(newest.read_bytes()[:1000])
done = net.run("restore", "--json", "--home", net.home(0), place)
if done.returncode:
    done = net.run("restore", "--json", "--home", net.home(0), "--partial", place)
reached = json.loads(done.stdout)["final_height"] if done.returncode == 0 else 0
verdict(reached < paid, f"the restore reached block {reached}, and the payment is in {paid}")
