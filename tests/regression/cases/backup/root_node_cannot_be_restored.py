"""A node runs as root, as in a container, and its home is a folder that a user of the host made. All files
in it are root's. `restore` looks only at the folder's owner: it refuses root, and says to run as that user,
who can read neither the key nor the data. With --control the folder is root's too.
"""

import os
import subprocess

from harness.case import CONTROL, WORK, say, sh, verdict
from harness.operating import lose_disks
from harness.operators import Operators

net = Operators(1, start=False)
if not CONTROL:
    os.chown(net.home(0), 1000, 1000)
net.up()
assert net.reach(5)
net.json("backup", "--home", net.home(0), WORK / "single")
lose_disks(net)
words = ["restore", "--home", str(net.home(0)), str(WORK / "single")]
done = net.run(*words)
if done.returncode:
    sh("chmod", "a+rx", WORK, net.dir.parent, net.dir)
    sh("chmod", "-R", "a+rX", WORK / "single")
    words = [it.replace(f"{WORK}/", "") for it in words]
    done = subprocess.run([net.binary, *words], cwd=WORK, user=1000, capture_output=True, text=True)
    say("as that user:", done.stdout, done.stderr)
verdict(done.returncode, "neither the node's own user nor the advised one can restore it", "it is restored")
