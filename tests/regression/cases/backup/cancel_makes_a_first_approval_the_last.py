"""After a cancel of something else, a first approval that runs is taken for the last.

Two of three officers must approve the credit of 500 returned cash-outs, so Ann's proposal is a long call.
Meanwhile Cy cancels a withdrawal, which lapses nothing of hers. Her `revoke` now sends nothing, and says that
the credit "is being carried out". It is not, and her approval stands. With --control Cy cancels nothing.
"""

import json
import subprocess

from harness.case import CONTROL, WORK, verdict, wait_for
from harness.coop import Coop, file
from harness.web import typescript

COUNT = 500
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
ann, cy = (it[0] for it in net.board(coop.at, 3, 2)[:2])
credit = ("bank return", *(it["reference"] for it in coop.table("bank list")), "--id", "returns")
first = net.begin("running", *coop.words(*credit), key=ann)
script = f"""const {{ Client, Treasury }} = await import({json.dumps(typescript())});
  const {{ proposalId }} = await import({json.dumps(typescript().replace("index.js", "line.js"))});
  const client = new Client("{net.api(0)}");
  const {{ fund }} = await Treasury.open(client, "{coop.at}");
  console.log(await proposalId(fund, (await client.signedTransaction("{first}")).args.order));"""
proposal = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).strip()
slip = net.begin("waiting", *coop.words("withdraw", net.address(), 1), key=cy)
if not CONTROL:
    net.json("cancel", slip, key=cy)
assert net.status(first) == "running"
done = coop.run("revoke", proposal, key=ann)
assert net.ended(first)["status"] == "succeeded"
is_pending = proposal in json.dumps(coop.do("proposals"))
verdict(
    is_pending and "too late" in done.stderr, "a pending proposal was said to be carried out", "it was not"
)
