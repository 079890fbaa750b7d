"""A member reports a lost key during a dividend. `move` says that it is done, and the dividend then goes to
the lost key.

Nobody can ever get that money back, and no command said that it was on its way. With --control the member is
moved before the dividend begins.
"""

from harness.addresses import crowd, sheet, someone
from harness.case import CONTROL, say, verdict
from harness.net import Net

net, lost, new = Net(), someone("lost"), someone("new")
treasury = net.treasury(sheet([("ann", lost, 30_000), *crowd(30_000)]))["treasury"]
dividend = ("treasury", "dividend", treasury, 1000, "--id", "year")
if not CONTROL:
    net.begin("running", *dividend)
moved = net.run("treasury", "move", treasury, "ann", new)
net.json(*dividend)
say(f"the lost key holds {net.balance(lost)}, and the new one {net.balance(new)}")
verdict(
    moved.returncode == 0 and net.balance(lost), "the move was done, and the lost key was paid", "it was not"
)
