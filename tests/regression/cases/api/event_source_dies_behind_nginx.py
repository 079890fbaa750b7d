"""A page follows /v1/events with the browser's EventSource, through nginx set up as the manual says.

Its node restarts. The node's own care for a browser that resumes is lost, since nginx answers 502 while the
node is down, after which a browser gives up for good. With --control the page talks to the node directly.
"""

import threading
import time

from harness.balancer import balancer
from harness.case import CONTROL, ROOT, capture, say, verdict
from harness.net import Net
from harness.web import in_browser

STEPS = """
  await page.goto("http://console.test:PORT/");
  return page.evaluate(() => new Promise((end) => {
    const source = new EventSource("v1/events?only=blocks");
    let last = 0;
    source.onmessage = ({ data }) => { last = JSON.parse(data).height; };
    setTimeout(() => end([source.readyState === EventSource.CLOSED, last]), 30_000);
  }));
"""


def restart() -> None:
    time.sleep(12)
    net.stop(0)
    time.sleep(5)
    restarted_at.append(net.height(1))
    net.start(0)


net = Net(4)
restarted_at: list[int] = []
manual = capture(r"(?s)```nginx\n(.*?)```", (ROOT / "docs/reference/api.md").read_text())
locations = manual.replace("127.0.0.1:7400", "nodes")
site = net.api(0) if CONTROL else balancer([f"127.0.0.1:{net.port}"], locations=locations)
threading.Thread(target=restart, daemon=True).start()
is_closed, last = in_browser(net, STEPS.replace("PORT", site.rsplit(":")[-1]))
say(f"the chain is at {net.height()}, and the page at {last}")
assert last, "the page never had a block"
verdict(is_closed or last <= restarted_at[0], "the stream was not resumed", "it was resumed")
