"""A proposal's page says "Approved, and being carried out" while an approval runs that is not the last.

Three of three officers must approve the credit of 200 cash-outs that the bank has returned. Each approval
checks every one, so it is a long call. While Bob's, the second, runs, the page tells Ann that the board has
approved, and that it is too late to revoke. Neither is so. With --control the threshold is two, and it is
true.
"""

import json
import subprocess

from harness.case import CONTROL, WORK, say, verdict, wait_for
from harness.coop import Coop, file
from harness.web import in_browser, typescript

COUNT = 200
coop = Coop(block_time="500ms", sets=["block_units=250", "max_live=10"])
net, (key, account) = coop.net, coop.join(1001)
coop.do("bank offer", "--currency", "EUR")
net.json("transfer", account, 1000)
script = f"""const {{ Client, Key, Treasury }} = await import({json.dumps(typescript())});
  const client = new Client("{net.api(0)}");
  const signer = await client.signer(Key.fromFile({json.dumps(key.read_text())}), "{account}");
  const treasury = await Treasury.open(client, "{coop.at}");
  const {{ action }} = await treasury.prepareCashOut("{account}", "1000000", "EUR");
  const ask = () => signer.sign({{ ...action, max_units: 1000 }});
  await client.sendAll(Array.from({{ length: {COUNT} }}, ask));"""
subprocess.run(["node", "--input-type=module", "-e", script], check=True)
wait_for(lambda: len(coop.table("bank list")) == COUNT)
details = file("details.csv", "member,name,iban\n1001,Ada,NL91ABNA0417164300\n")
payer = ("--payer", "Co-op", "--iban", "DE89370400440532013000")
assert coop.export(details, "--id", "may", "--out", WORK / "may.xml", *payer).returncode == 0
ann, bob, _ = (it[0] for it in net.board(coop.at, 3, 2 if CONTROL else 3))
references = [it["reference"] for it in coop.table("bank list")]
proposal = coop.do("bank return", *references, "--id", "returns", key=ann)["proposal"]
approval = net.command(*coop.words("approve", proposal), "--wait", "none", key=bob)
steps = f"""await open("proposal/{coop.at}/{proposal}");
  await page.getByText("What is proposed").waitFor();
  const [program, ...words] = {json.dumps(approval)};
  (await import("node:child_process")).execFileSync(program, words);
  await page.getByText(/being carried out|carrying this out|been carried out|2 of 3/).first().waitFor();
  return page.locator("main").innerText();"""
text = " ".join(in_browser(net, steps).split())
say(text[:400])
wait_for(lambda: not net.get("/v1/computations")["computations"], 120)
is_pending = bool(coop.do("proposals")["proposals"])
verdict(
    is_pending and ("too late" in text or "carrying this out" in text),
    "the page called a pending proposal approved",
    "the page was right",
)
