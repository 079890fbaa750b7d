"""A proposal's page says that nobody leaves, and has no row for a member whom the import removes.

Two members marry, and keep one membership: the sheet drops m0, and gives m1 the shares of both and m0's
address. The command lists `remove "m0"`. The page on which the second officer approves takes the freed
address for a corrected id, and says "Leaving: 0" and that these members' shares rise from 11 to 21. With
--control m1 gets an address that nobody had.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, verdict
from harness.net import Net
from harness.web import in_browser

net = Net()
rows = [(f"m{i}", someone(f"m{i}"), 10 + i) for i in range(30)]
treasury = net.treasury(sheet(rows))["treasury"]
ann, _ = net.board(treasury, 2, 2)[0]
passed = sheet([("m1", someone("m0"), 21), *rows[2:]])
assert (
    CONTROL
    or "a sheet changes none" in net.run("treasury", "import", treasury, passed, "--yes", key=ann).stderr
)
merged = sheet([("m1", someone("m1"), 21), *rows[2:]])
proposal = net.json("treasury", "import", treasury, merged, "--yes", key=ann)["proposal"]
steps = f"""await open("proposal/{treasury}/{proposal}");
  await page.getByText("Leaving:").waitFor();
  return page.locator('section[aria-label="Rows"]').innerText();"""
text = " ".join(in_browser(net, steps).split())
verdict("Leaving: 1." not in text or " m0 " not in text, f"m0 is removed, and the page says: {text}")
