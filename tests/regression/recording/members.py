"""Passkeys sign for themselves and for a member, and a member's sponsor refuses a fee."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

from harness.case import ROOT, verdict
from harness.membership import Member, cooperative
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, call, submit, transfer

net = Net(1, 1, "1s")
shop, contract, member = net.payee("shop"), net.deploy(module(SPIN)), Member(net, cooperative(net, 3), 1)
SIGN = f"""const {{ Signer }} = await import("{ROOT}/web/dist/client/index.js");
  const {{ softPasskey }} = await import("{ROOT}/web/dist/test/soft-passkey.js");
  const signer = new Signer("{net.get("/v1/genesis")["chain"]}", softPasskey());
  const sign = () => signer.signAsync({{ type: "transfer", to: "{shop}", amount: "1" }});
  const signed = [await sign()];
  signer.limitPrice("1");
  signed.push(await sign());
  signer.forAccount("{member.account}");
  console.log(JSON.stringify([...signed, await sign()]));"""
signed = json.loads(subprocess.check_output(["node", "--input-type=module", "-e", SIGN]))
passkey = signed[0]["sender"]
for account in passkey, member.account:
    net.json("transfer", account, 5)
net.json("account", "add-key", passkey, "--account", member.account, key=member.key.file)
ids = submit(net, 0, [("", it) for it in signed])
assert [net.ended(it)["status"] for it in ids] == ["succeeded"] * 3

# Each node takes one of the two, since the member can pay for either.
both = [member.sign(it) for it in (transfer(shop, 4 * COIN), call(contract, "nop", units=3 * COIN))]
assert all(ThreadPoolExecutor().map(lambda i: submit(net, i, [both[i]]), (0, 1)))
assert "allowance" in net.ended(both[1][0])["failure"]["message"]
verdict(False, "the members are recorded")
