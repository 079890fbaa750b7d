"""A chain on today's rules that the commands of earlier releases can still use."""

from harness.case import fourth_release
from harness.net import Net
from harness.operating import change


def moved_net() -> Net:
    """Begins under 0.4.0, since those commands refuse a genesis that names its rules."""
    net = Net(binary=fourth_release())
    net.upgrade()
    change(net, [0], "--rules", 5)
    return net
