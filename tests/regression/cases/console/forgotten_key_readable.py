"""A key that was made on the page can be read at its blob: address after "Forget this key".

With --control the page is loaded again before the address is read.
"""

from harness.case import verdict
from harness.net import Net
from harness.web import in_browser

seen = in_browser(
    Net(),
    """
  await open("key");
  const saving = page.waitForEvent("download");
  await page.getByRole("button", { name: "Make and save a key file" }).click();
  const download = await saving;
  await page.getByLabel("Open key file").setInputFiles(await download.path());
  await page.getByRole("button", { name: "Forget this key" }).click();
  await page.getByText("Open key file").waitFor();
  if (control) await page.reload();
  const tab = await page.context().newPage();
  return tab.goto(download.url()).then(() => tab.content(), () => "");
""",
)
verdict('"seed"' in seen, "the forgotten key's seed is still readable", "it is gone")
