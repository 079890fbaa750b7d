"""`peers admit` takes the node's settings away from it, so the restart that the guide asks for next fails on
every node.

The node runs as a user of its own, who owns its home, as in the guide's task 3. The operator follows task 4
as root, on a server whose umask is 027, and admits a follower. The command succeeds, but `settings.toml` is
now root's, with mode 0640. The node cannot read it, and does not start again. With --control the operator's
umask is 022.

Promise: docs/tasks/operator.md, task 4: "On every node, list the cards …, and then restart the node".
`restore` refuses root in such a home, and this command does not. Cause: crates/node/src/home.rs,
Home::save_admitted, replaces the file by replace_file (crates/disk/src/path.rs), which keeps neither its
owner nor its mode.
"""

import shutil
import subprocess
from pathlib import Path

from harness.case import BINARY, CONTROL, WORK, say, sh, verdict
from harness.net import Net

USER = 20005
for folder in (WORK, WORK.parent):
    folder.chmod(0o755)
net = Net(start=False)
net.dir.parent.chmod(0o755)
net.binary = Path(shutil.copy(BINARY, WORK / "marrowgate"))
net.marks[0] = WORK / "marks"
(WORK / "marks").mkdir()
sh("chown", "-R", f"{USER}:{USER}", net.home(0), WORK / "marks")
as_its_user = ("setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups")
net.start(0, *as_its_user)
assert net.ready(0) == "ready", net.log(0)

net.json("init", "--home", WORK / "follower")
words = [net.binary, "peers", "admit", "--home", net.home(0), WORK / "follower/card.json"]
done = subprocess.run(
    list(map(str, words)), capture_output=True, text=True, umask=0o022 if CONTROL else 0o027
)
settings = (net.home(0) / "settings.toml").stat()
say(
    f"admit [exit {done.returncode}]: the settings are user {settings.st_uid}'s, with mode "
    f"{settings.st_mode & 0o777:o}"
)
net.stop(0)
net.start(0, *as_its_user)
state = net.ready(0)
say(state, net.log(0))
verdict(state != "ready", f"after `peers admit` the node ends with {state}", "the node starts again")
