"""A page follows /v1/events with the browser's EventSource. The nodes restart, and this one is up before the
others. It answers the reconnection with 503, after which the standard has a browser give up for good. So the
page gets no more blocks, and the manual does not say so. With --control this node starts last, so it is ready
at once.
"""

import threading
import time

from harness.case import CONTROL, ROOT, say, verdict
from harness.net import Net
from harness.web import in_browser

STEPS = """
  await open("chain");
  return page.evaluate(() => new Promise((end) => {
    const source = new EventSource("v1/events?only=blocks");
    let last = 0;
    source.onmessage = ({ data }) => { last = JSON.parse(data).height; };
    setTimeout(() => end([source.readyState === EventSource.CLOSED, last]), 30_000);
  }));
"""


def restart() -> None:
    time.sleep(10)
    net.stop()
    for group in [[1, 2, 3], [0]][:: 1 if CONTROL else -1]:
        for i in group:
            net.start(i)
        time.sleep(6)


net = Net(4)
threading.Thread(target=restart, daemon=True).start()
is_closed, last = in_browser(net, STEPS)
say(f"the chain is at {net.height()}, and the page at {last}")
is_told = "EventSource" in (ROOT / "docs/reference/api.md").read_text()
verdict(
    is_closed and not is_told, "the stream was not resumed", "it was resumed, or the manual says what to do"
)
