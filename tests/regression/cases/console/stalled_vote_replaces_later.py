"""The console signs a vote long after the press, dated after the member's newer vote, which it replaces.

The member presses yes on a page whose connection then stalls, and votes no with the command. The connection
returns. With --control it does not stall.
"""

import json

from harness.addresses import sheet
from harness.case import verdict
from harness.net import Net, ballot
from harness.web import in_browser

net = Net()
key, member = net.user()
treasury = net.treasury(sheet([("ann", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Agreed?"))
no = net.command(*ballot(treasury, "vote", "agm", "no"), key=key)
in_browser(
    net,
    f"""
  const {{ execFile }} = await import("node:child_process");
  const {{ promisify }} = await import("node:util");
  await open("ballot/{treasury}/agm");
  await page.getByLabel("Open key file").setInputFiles({json.dumps(str(key))});
  await page.getByLabel("yes", {{ exact: true }}).check();
  await page.getByText("Fee: at most").waitFor();
  let release;
  const stall = new Promise((resolve) => {{ release = resolve; }});
  if (!control) await page.route(/\\/view/, (route) => stall.then(() => route.continue()).catch(() => {{}}));
  await page.getByRole("button", {{ name: /^Sign and/ }}).click();
  await page.waitForTimeout(3000);
  const [program, ...words] = {json.dumps(no)};
  await promisify(execFile)(program, words);
  release();
  await page.waitForTimeout(8000);
  return null;
""",
)
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["voters"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
verdict(tally["no"] != 1, f"the latest vote was no, and the tally is {tally}", "the latest vote stands")
