"""While an approval runs that is not the last, `revoke` says that it is too late, and sends nothing.

Three of three officers must approve the credit of 500 cash-outs that the bank has returned. Each approval
checks them all, and so is a long call. While Bob's, the second, runs, Ann sees her mistake and revokes. She
is told that the credit "is being carried out", which it is not. Her approval stands, and Cy's later makes
the credit. With --control there are 20, which a trial has enough units for. With --void two must
approve, so Bob's would be the last, but it is a late copy that he has revoked.
"""

import json
import subprocess
import sys

from harness.case import CONTROL, WORK, capture, verdict, wait_for
from harness.coop import Coop, file
from harness.laggard import Holder
from harness.web import typescript

COUNT, IS_VOID = 20 if CONTROL else 500, "--void" in sys.argv and not CONTROL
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
(ann, _), (bob, _), (cy, _) = net.board(coop.at, 3, 2 if IS_VOID else 3)
references = [it["reference"] for it in coop.table("bank list")]
proposal = coop.do("bank return", *references, "--id", "returns", key=ann)["proposal"]
if IS_VOID:
    holder = Holder(net.port)
    held = coop.run("approve", proposal, "--timeout", "3s", key=bob, api=holder.api)
    approval = capture(r"sending transaction ([0-9a-f]{64})", held.stderr)
    coop.run("revoke", proposal, key=bob)
    holder.release(holder.kept)
    wait_for(lambda: net.status(approval) == "running", 20, "the copy running")
else:
    approval = net.begin("running", *coop.words("approve", proposal), key=bob)
coop.run("revoke", proposal, key=ann)
assert net.ended(approval)["status"] == ("failed" if IS_VOID else "succeeded")
assert coop.table("bank list")[0]["stage"] == "exported", "Bob's approval must not be the last"
coop.run("approve", proposal, key=cy)
is_credited = coop.table("bank list")[0]["stage"] == "returned"
verdict(is_credited, "a revocation in time was refused", "it was revoked")
