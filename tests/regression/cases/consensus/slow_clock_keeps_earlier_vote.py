"""A member corrects a vote at once, from a machine whose clock is a few seconds off, and the first vote
stands.

A clock that is behind the latest block, or over two slots ahead of it, is not used. The vote's date is then
the block's time less the time that the command took to read it. So of two votes that see one block, the one
whose command was slower gets the earlier date, whichever was asked for later. Here `yes` is sent with `--wait
none`, and `no` after that command has ended, over a link of 40 ms. `no` fails with "a later vote of this
member stands", and the tally counts `yes`. --control leaves the member's clock right.
"""

import subprocess

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict, wait_for
from harness.laggard import Relay
from harness.net import Net, ballot

net = Net(block_time="2s")
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
link = Relay(lambda: net.port)
clock = [] if CONTROL else ["faketime", "-f", "-5s"]


def vote(choice: str, *more: str) -> None:
    command = net.command(
        *ballot(treasury, "vote", "agm", choice, *more), key=key, api=f"http://127.0.0.1:{link.port}"
    )
    done = subprocess.run(
        ["env", "FAKETIME_DONT_FAKE_MONOTONIC=1", *clock, *command], capture_output=True, text=True
    )
    say("vote", choice, f"[exit {done.returncode}]", done.stderr.splitlines()[-1])


height = net.height()
wait_for(lambda: net.height() > height)
vote("yes", "--wait", "none")
link.delay = 0.04
vote("no")
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", tally)
verdict(tally["yes"] == "1", "the member's earlier vote stands", "the latest vote stands")
