"""A new producer runs in a container whose own layer is fuse-overlayfs, as rootless Docker and Podman may
use. Its home is on a volume, and --marks is not. The operator's page says that such a node does not start. It
knows a container's layer only by the kernel's overlay, so it starts with no warning, and its marks end with
the container. It needs the program fuse-overlayfs. With --control the layer is the kernel's overlay.
"""

import subprocess

from harness.case import CONTROL, WORK, say, sh, spawn, verdict, wait_for
from harness.faults import require_namespaces
from harness.operators import Operators

require_namespaces()
for name in "image", "upper", "scratch", "layer":
    (WORK / name).mkdir()
layer, options = WORK / "layer", f"lowerdir={WORK}/image,upperdir={WORK}/upper,workdir={WORK}/scratch"
if CONTROL:
    sh("mount", "-t", "overlay", "overlay", "-o", options, layer)
else:
    spawn("fuse-overlayfs", "-f", "-o", options, layer)
wait_for(layer.is_mount, 10, "the mount")
net = Operators(1, start=False)
net.options = ["--marks", str(layer / "marks")]
net.start(0)
state = net.ready(0, 20)
say("on", subprocess.getoutput(f"stat -f -c %T {layer}"), "the node is:", state, net.log(0, 4))
is_told = "marks" in net.whole_log(0)
sh("umount", "-l", layer)
verdict(state == "ready" and not is_told, "it started with no word about its marks", "it named its marks")
