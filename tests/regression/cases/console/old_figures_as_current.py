"""The overview goes on showing its old blocks and rate, with no warning, when /v1/activity fails alone.

The banner watches only /v1/status, and the page drops the error of its other read. With --control every
request fails, and the banner comes.
"""

from harness.case import say, verdict
from harness.net import Net
from harness.web import in_browser

seen = in_browser(
    Net(),
    """
  await open("");
  await page.getByText("Latest blocks").waitFor();
  await page.getByText(/median of/).waitFor();
  const notices = () => page.locator(".notice, [role=alert]").allTextContents();
  const before = await notices();
  await page.route(control ? /\\/v1\\// : /\\/v1\\/activity/, (route) => route.fulfill({ status: 502 }));
  await page.waitForRequest(/\\/v1\\//);
  await page.waitForTimeout(12_000);
  return { before, after: await notices(), figures: await page.getByText(/median of/).count() };
""",
)
say(seen)
is_silent = seen["figures"] and seen["after"] == seen["before"]
verdict(is_silent, "figures that are 12 s old are shown with no warning", "they are marked or gone")
