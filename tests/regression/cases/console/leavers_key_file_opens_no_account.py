"""A ballot's page tells a leaver with a key file that their key "opens no such account", though it can vote.

Member 1003 claimed their account with a key file, and leaves after a ballot has opened. The page asks for
their member id, and then denies that the key is that member's. With --control they stay.
"""

import json

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.web import in_browser

coop = Coop()
key, account = coop.join(1003)
coop.do("ballot open", "--id", "hall", "Build the hall?")
if not CONTROL:
    coop.do("import", file("day.csv", "member,shares\n1003,remove\n"), "--changes", "--yes")
steps = f"""await open("ballot/{coop.at}/hall");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByLabel("Id or address").fill("1003");
  await page.getByLabel("Id or address").press("Enter");
  return page.getByText(/opens no such account|with a weight of/).innerText();"""
text = in_browser(coop.net, steps)
coop.do("ballot vote", "--id", "hall", "yes", "--account", account, key=key)
verdict("no such account" in text, f"the key can vote, and the page says: {text}")
