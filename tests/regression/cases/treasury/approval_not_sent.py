"""An officer's approval is never sent if another officer's like approval is running, and the command exits 0.

Of two officers, both needed, the first runs `ballot open` with 16 long choices, which makes even a first
approval a long call. The second runs the same command while that is running. It follows the first one's
transaction, sends nothing, and the ballot does not open. With --control the second officer's command comes
after the first has ended.
"""

import subprocess
import time

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, spawn, verdict
from harness.net import Net

net = Net(1, block_time="2s")
key, second = net.officer()
first = net.json("key", "show", net.key)["address"]
treasury = net.json("treasury", "create", sheet([("a", someone("a"), 1), ("b", someone("b"), 2)]))["treasury"]
net.json("treasury", "officers", treasury, first, second, "--threshold", 2)
choices = [f"--choice=Кандидат {i}: Екатерина Александровна Преображенская" for i in range(16)]
words = ("treasury", "ballot", "open", treasury, "--id", "board", "Who joins the board?", *choices)
one = spawn(*net.command(*words), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
while one.poll() is None and (CONTROL or not net.get("/v1/computations?at=confirmed").get("computations")):
    time.sleep(0.05)
say("the first officer's call is", "running" if one.poll() is None else "over")
done = net.attempt(*words, key=key)
say("the first officer:", one.communicate()[0][:700])
say(f"the second officer [exit {done.returncode}]:", (done.stderr + done.stdout)[:700])
shown = net.attempt("treasury", "ballot", "show", treasury, "--id", "board")
wrong = done.returncode == 0 and shown.returncode != 0
verdict(wrong, f"both officers' commands exited 0, and {shown.stderr.strip()}", "it did not show")
