"""`approve` sends no approval while another officer's runs, although that one is not the last.

Three of three officers must approve the credit of 500 cash-outs that the bank has returned. Each approval
checks them all, and so is a long call. While Bob's, the second, runs, Cy approves. His command follows
Bob's call, says "succeeded", and exits with 0. All three have approved, and nobody is credited. With
--control there are 20.
"""

import json
import subprocess

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.coop import Coop, file
from harness.web import typescript

COUNT = 20 if CONTROL else 500
coop = Coop(block_time="200ms", sets=["block_units=250", "max_live=10"])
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
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 3)
references = [it["reference"] for it in coop.table("bank list")]
proposal = coop.do("bank return", *references, "--id", "returns", key=ann)["proposal"]
approval = net.begin("running", *coop.words("approve", proposal), key=bob)
assert coop.run("approve", proposal, key=cy).returncode == 0
assert net.ended(approval)["status"] == "succeeded"
verdict(coop.do("proposals")["proposals"], "the last officer's approval was never sent", "it was credited")
