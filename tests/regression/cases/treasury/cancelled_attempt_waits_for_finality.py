"""Without finality, a dividend that was cancelled cannot be made again, even with `--wait confirmed`.

Three of five producers go on. An officer starts a dividend and cancels it. The same command then sends
nothing, and times out: it waits until the cancelled attempt is final. With --control all five are up.
"""

from harness.addresses import crowd, sheet
from harness.case import CONTROL, broken, capture, verdict, wait_for
from harness.net import Net

net = Net(5, block_time="500ms")
treasury = net.treasury(sheet(crowd(40_000)))["treasury"]
if not CONTROL:
    net.kill(3, 4)
dividend = ("treasury", "dividend", treasury, 400, "--id", "Q1")
attempt = capture(r"sending transaction (\w+)", net.run(*dividend, "--wait", "none").stderr)
wait_for(lambda: net.status(attempt) == "running")
net.json("cancel", attempt, "--wait", "confirmed")
assert net.status(attempt) == "failed"
before = net.get("/v1/status")["confirmed_height"]
again = net.run(*dividend, "--wait", "confirmed", "--timeout", "60s")
assert net.get("/v1/status")["confirmed_height"] > before + 10
if again.returncode and "sending" in again.stderr:
    broken("the second attempt was sent, and did not end")
verdict(again.returncode, "the command sent nothing, while blocks went on", "the dividend was paid")
