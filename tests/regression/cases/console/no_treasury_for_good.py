"""The console says "There is no treasury" for good, with no banner, if opened before that was final.

Two of five producers are down while a treasury is made, and a member opens a ballot's link. They return,
the treasury is final and the banner goes, but the page never asks again. With --control all five stay up.
"""

import json

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, verdict
from harness.loopback import http, serve
from harness.net import Net, ballot
from harness.web import in_browser

down, members = [] if CONTROL else [3, 4], sheet([("ann", someone("ann"), 1)])


def chain_with_treasury() -> tuple[Net, str]:
    """If the two die amid a block's last votes, the others doubt what is final and deny nothing."""
    for _ in range(10):
        net = Net(producers=5, block_time="500ms")
        net.kill(*down)
        made = net.json("treasury", "create", members, "--wait", "confirmed", "--timeout", "10s")["treasury"]
        status, reply = http(f"{net.api(0)}/v1/contracts/{made}?at=final&max_age_ms=0")
        if CONTROL or status == 404:
            return net, made
        assert status == 503, reply
        say("the node is in doubt, so the set-up begins again")
        net.kill(0, 1, 2)
    raise AssertionError("no node denied the treasury")


net, treasury = chain_with_treasury()
net.json(*ballot(treasury, "open", "agm", "Agreed?", "--wait", "confirmed"))


def mend(_: object) -> None:
    for i in down:
        net.start(i)


text = in_browser(
    net,
    f"""
  await open("ballot/{treasury}/agm");
  await page.getByText(/There is no treasury|Agreed/).waitFor();
  (await import("node:net")).connect({serve(mend)}, "127.0.0.1").unref();
  while (!(await fetch("{net.api(0)}/v1/contracts/{treasury}")).ok) await page.waitForTimeout(200);
  await page.waitForTimeout(20_000);
  return page.locator("main").innerText();
""",
)
say("20 s after the treasury is final, the whole page is:", json.dumps(text))
verdict("There is no treasury" in text, "the page denies a final treasury", "the page shows the ballot")
