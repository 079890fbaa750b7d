"""A node runs as root, as in a container, in a home that a user of the host has set up. Its disk is lost,
and `restore` refuses root, so that user restores it. The node runs again, and writes root's files into
that user's folder `chain`. The next `restore` refuses root, though the manual says to run it as the
node's user, and the user whom it names cannot write the data. With --control root has set the home up.
"""

import subprocess

from harness.case import CONTROL, WORK, say, sh, verdict
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1, 1, "50ms", start=False)
if not CONTROL:
    sh("chown", "-R", "1000:1000", net.home(1))


def restore(name: str) -> bool:
    net.json("backup", "--home", net.home(0), WORK / name)
    words = ["restore", "--home", str(net.home(1)), str(WORK / name)]
    done = net.run(*words)
    if done.returncode:
        sh("chmod", "a+rx", WORK.parent, WORK, net.dir.parent, net.dir)
        sh("chmod", "-R", "a+rX", WORK / name)
        words = [it.replace(f"{WORK}/", "") for it in words]
        done = subprocess.run([net.binary, *words], cwd=WORK, user=1000, capture_output=True, text=True)
        say("as that user:", done.stdout, done.stderr)
    return done.returncode == 0


net.up()
assert net.reach(5, 1)
lose_disks(net, 1)
assert restore("first")
net.start(1)
assert net.reach(net.height() + 150, 1)
net.stop(1)
assert net.reach(net.height() + 100)
verdict(not restore("second"), "neither the node's user nor the advised one can restore it", "it is restored")
