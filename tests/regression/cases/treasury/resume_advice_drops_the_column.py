"""The command that is printed to resume an import drops `--shares-column`, and loads other shares.

The sheet has last year's "Shares" and "Shares 2027", which differ for two members. `treasury create` names
the second, and loses its node while it loads. The treasurer runs the very command that it printed. That
reads the first column, replaces the approved import, asks nothing, and says "done".
With --control she adds the option herself.
"""

import shlex
import subprocess

from harness.addresses import someone
from harness.case import CONTROL, WORK, capture, say, spawn, verdict
from harness.counts import totals
from harness.net import Net

file, net, column = WORK / "members.csv", Net(block_time="1s"), ["--shares-column", "Shares 2027"]
rows = [f"m{i},{someone(str(i))},10,{50 if i < 2 else 10}\n" for i in range(200)]
file.write_text("Member,Address,Shares,Shares 2027\n" + "".join(rows))
create = spawn(
    *net.command("treasury", "create", file, *column, *totals(200, 2080)), stderr=subprocess.PIPE, text=True
)
assert create.stderr
advice = next(line for line in create.stderr if "`marrowgate " in line)
create.kill()
net.kill(0)
net.up()
say(advice.strip())
words = shlex.split(capture(r"`marrowgate (.*)`", advice))
loaded = net.json(*words, *column * CONTROL, as_typed=True)
say(loaded["decision"], "with", loaded["total_shares"], "shares, of 2080")
verdict(loaded["total_shares"] != "2080", "the printed command loaded another column", "the load was resumed")
