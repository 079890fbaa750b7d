"""A node with a low `api.max_simulation_units` no longer lets a small treasury pay a dividend.

The whole trial that is meant for returns is run for any call of the fund that prepays up to 42,000 units,
and the node's refusal ends the command. With --control the node has its default limit.
"""

from harness.case import CONTROL, verdict
from harness.coop import Coop

coop = Coop(2000, settings=[] if CONTROL else ["api.max_simulation_units=10000"])
paid = coop.run("dividend", 100, "--id", "dividend-2027")
assert paid.returncode == 0 or "runs for free" in paid.stderr
verdict(paid.returncode, "the dividend is refused for its simulation", "it is paid")
