"""A page opens /v1/events?after=H while the chain stands still, and gets status 200. No `final` event comes,
so the browser has no id, and by the standard it reconnects without `Last-Event-ID`. Only that header spares
it a 503. So when the nodes are restarted to end the halt, it gives up for good. With --control the page has
had a block before the halt.
"""

import threading
import time

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.net import Net
from harness.web import in_browser

STEPS = """
  await open("chain");
  await page.exposeFunction("opened", async () => (await import("node:fs")).writeFileSync("FLAG", ""));
  return page.evaluate(() => new Promise((end) => {
    const source = new EventSource("v1/events?only=blocks&after=HEIGHT");
    let last = 0;
    source.onopen = () => opened();
    source.onmessage = ({ data }) => { last = JSON.parse(data).height; };
    setTimeout(() => end([source.readyState === EventSource.CLOSED, last]), 30_000);
  }));
"""


def restart() -> None:
    wait_for((WORK / "opened").exists)
    time.sleep(2)
    net.stop(0)
    for group in [0], [1, 2, 3]:
        for i in group:
            net.start(i)
        time.sleep(8)


net = Net(4)
assert net.reach(5)
net.stop(1, 2, 3)
time.sleep(4)
threading.Thread(target=restart, daemon=True).start()
steps = STEPS.replace("HEIGHT", str(net.height() - CONTROL)).replace("FLAG", str(WORK / "opened"))
is_closed, last = in_browser(net, steps)
assert (WORK / "opened").exists(), "the stream never opened"
say(f"the chain is at {net.height()}, and the page at {last}")
verdict(is_closed, "a stream that had opened was not resumed", "it was resumed")
