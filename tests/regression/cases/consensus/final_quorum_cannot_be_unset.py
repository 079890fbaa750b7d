"""A chain of one producer whose genesis names its `final_quorum` can never add a producer, or replace its
key.

The manual says to change that parameter first. But no number fits both one producer and two, and `chain
propose` has no way to set it back to its default. With --control the genesis leaves it out.
"""

from harness.case import CONTROL, verdict
from harness.changing import Changing

net = Changing(1, 1, sets=[] if CONTROL else ["final_quorum=1"])
add = ("--add", net.home(1) / "card.json")
spellings = ("2", "0", "", "default", '"default"', "null", "none")
is_added = net.change(*add) or (
    any(net.change(f"--set=final_quorum={it}") for it in spellings) and net.change(*add)
)
verdict(not is_added, "no second producer can be added", "the second producer has its seat")
