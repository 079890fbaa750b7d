"""While blocks go on without finality, the console takes no vote, and the deadline passes.

One of five producers is down, and a second, whose disk is slow, stops between its last two votes on a block.
Three go on confirming blocks, so there is no halt and no deadline moves. Since F75 every read of the final
state then gets 503, even one that would take a stale answer. The console reads ballots only so. Bob's vote by
command counts, ann cannot cast hers, and the result flips. With --control the producer stops between two
blocks: finality is lost just the same, and ann votes.
"""

import json
import signal
import time
from datetime import UTC, datetime

from harness.addresses import sheet
from harness.case import CONTROL, broken, say, until, verdict, wait_for
from harness.faults import delay_syncs
from harness.loopback import http
from harness.net import Net, ballot
from harness.web import in_browser

net = Net(5, block_time="1s")


def await_block() -> None:
    height = net.get("/v1/status")["confirmed_height"]
    until(lambda: net.get("/v1/status")["confirmed_height"] > height, 9, 0.005)


(ann_key, ann), (bob_key, bob) = net.user(), net.user()
treasury = net.treasury(sheet([("ann", ann, 90), ("bob", bob, 10)]))["treasury"]
closes = int(time.time()) + 90
when = datetime.fromtimestamp(closes, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
net.json(*ballot(treasury, "open", "agm", "Merge?", "--closes", when))
net.kill(4)
if not CONTROL:
    delay_syncs(net, 3, 0.3, "exit")
time.sleep(2)
for delay in (0.45, 0.75, 0.15, 0.6, 0, 0.3, 0.9):
    await_block()
    time.sleep(0.5 if CONTROL else delay)
    net.signal(signal.SIGSTOP, 3)
    time.sleep(5)
    read = http(f"{net.api(0)}/v1/accounts/{ann}?max_age_ms=0")[0]
    say("a final read gets", read, "and health", http(net.api(0) + "/v1/health"))
    if CONTROL or read == 503:
        break
    net.signal(signal.SIGCONT, 3)
    time.sleep(3)
else:
    broken("the producer never stopped between its last two votes")
net.run(*ballot(treasury, "vote", "agm", "no", "--wait", "confirmed"), key=bob_key)
page = in_browser(
    net,
    f"""await open("ballot/{treasury}/agm");
    page.setDefaultTimeout({closes * 1000} - Date.now());
    try {{
      await page.getByLabel("Open key file").setInputFiles({json.dumps(str(ann_key))});
      await page.getByLabel("yes").check();
      await page.waitForTimeout(2000);
      await page.getByRole("button", {{ name: "Sign and vote" }}).click();
      await page.waitForTimeout(5000);
    }} catch {{}}
    return page.locator("main").innerText();""",
)
say("ann's page:", " ".join(page.split())[:400])
wait_for(lambda: time.time() > closes + 4, 120)
net.signal(signal.SIGCONT, 3)
net.start(4)
result = net.json(*ballot(treasury, "tally", "agm"))
tally = {it["choice"]: it["shares"] for it in result["tally"]}
say("the tally is", tally, "and the deadline moved by", result["deadline_moved_ms"], "ms")
if tally["no"] != "10":
    broken("bob's vote must count")
verdict(tally["yes"] == "0", "the console took no vote while the deadline ran out", "ann's vote counts")
