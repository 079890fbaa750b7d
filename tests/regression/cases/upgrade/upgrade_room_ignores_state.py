"""The check of an upgrade's room counts no state, and can leave a home that neither release runs on.

A lone producer of 0.1.0 has paid eight dividends to 100,000 members, and its disk is full. Its operator sets
`chain.archive = true`, as the changelog says. The new release says how much room it needs, and is given that.
It converts the home, begins the index by account, which keeps a second state, and stops on the full disk at
every start.

With --unsaved no setting is changed, and the node is stopped just after the import. The state that it then
has to save is not counted either. --control has neither the setting nor unsaved state.
"""

import shutil
import sys

from harness.addresses import crowd, sheet
from harness.case import BINARY, CONTROL, first_release, say, sh, until, verdict
from harness.disks import grow, move_to_small_disk, room_asked_for
from harness.operators import Operators

unsaved = "--unsaved" in sys.argv and not CONTROL
sets = ["ordinary_units=5000000", "block_units=100000"]
net = Operators(1, block_time="100ms", sets=sets, binary=first_release(), start=False)
data = net.home(0) / "data"
move_to_small_disk(data, "size=600m")
net.up()
treasury = net.treasury(sheet(crowd(100_000)))["treasury"]
for quarter in range(1 if unsaved else 8):
    net.json("treasury", "dividend", treasury, 10, "--id", f"q{quarter}")
assert unsaved or net.reach(net.height() + 300)
net.stop()
sh("mount", "-o", f"remount,size={shutil.disk_usage(data).used}", data)
net.binary = BINARY
if not (CONTROL or unsaved):
    net.set(0, "archive", "true")
net.start(0)
assert net.ready(0) == "exit 1"
asked = room_asked_for(net, 0)
say(f"the data has {net.disk_megabytes()} MiB, and the upgrade asks for {asked >> 20} MiB")
grow(data, asked)
for _ in range(3):
    net.start(0, trust_disk=True)
    if not until(lambda: not net.alive(0), 30):
        say(net.state(0), "| free MiB:", shutil.disk_usage(data).free >> 20)
        verdict(False, "the upgrade got through")
    say("the new release:", net.state(0), net.log(0))
net.binary = first_release()
net.edit(0, "archive = true\n", "")
net.start(0)
say("0.1.0:", state := net.ready(0, 15), net.log(0))
verdict(state != "ready", "neither release runs in the room that was asked for", "0.1.0 still runs")
