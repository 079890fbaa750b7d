"""A member without PRF claims with the console of 0.5.0, and the chain then takes this release node by node.

While one producer is still of 0.5.0, which could not read a passkey's transaction, no node may take one, and
the member pays with their derived key. Under rules 6 the same transaction lands, and the member's next
sign-in leaves their passkey as the account's only key. --control makes no move.
"""

import json
import subprocess

from harness.case import BINARY, CONTROL, ROOT, WORK, fifth_release, verdict
from harness.changing import Changing
from harness.loopback import http
from harness.phones import as_member

OLD = 3
net = Changing(4, 0, "300ms", binary=fifth_release())
(WORK / "members.csv").write_text("member,shares\nada,1\n")
treasury = net.json("treasury", "create", WORK / "members.csv", "--members", 1, "--total-shares", 1)[
    "treasury"
]
net.json("treasury", "sponsor", treasury, 5)
invited = net.json("treasury", "invite", treasury, "ada", "--url", "https://coop.example")["links"][0]
account, shop = net.json("treasury", "statement", treasury, "ada")["address"], net.payee("shop")
net.json("transfer", account, 100)

CLAIM = """const own = await tab(await privateWindow());
  await own.open(given.link); await own.press("Set up my account"); await own.see("Your money");
  return own.passkeys();"""
PAY = """const own = await tab(await privateWindow(), { passkeys: given.passkeys });
  await own.open(`pay/${given.shop}/1/${given.memo}`); await own.press("Sign in with your passkey");
  await own.press("Pay"); await own.see("You have paid this.");
  return (await own.page.getByRole("link", { name: "See the receipt" }).getAttribute("href")).slice(-64);"""
SIGN = f"""const {{ Signer }} = await import("{ROOT}/web/dist/client/index.js");
  const {{ softPasskey }} = await import("{ROOT}/web/dist/test/soft-passkey.js");
  const signer = new Signer("{net.get("/v1/genesis")["chain"]}", softPasskey());
  const action = {{ type: "transfer", to: "{shop}", amount: "1" }};
  console.log(JSON.stringify(await signer.signAsync(action)));"""


def upgrade(i: int) -> None:
    net.stop(i)
    net.start(i)
    assert net.whole(i, 120), net.log(i, 5)


def pays_by_passkey(memo: str) -> bool:
    id = as_member(net, PAY, passkeys=passkeys, shop=shop, memo=memo)
    return "assertion" in net.get(f"/v1/transactions/{id}/signed")["transaction"]


passkeys = as_member(net, CLAIM, link=invited["link"])
derived = net.get(f"/v1/accounts/{account}/keys")["keys"]
signed = json.loads(subprocess.check_output(["node", "--input-type=module", "-e", SIGN]))
net.json("transfer", signed["sender"], 1)
net.binary = BINARY
for i in range(OLD):
    upgrade(i)

replies = [http(net.api(i) + "/v1/transactions", signed) for i in range(OLD)]
wrong = {"a node took it under rules 5": any(it != 400 or "rules" not in str(why) for it, why in replies)}
wrong["the console used the passkey too early"] = pays_by_passkey("early")
wrong["the old producer fell behind"] = not net.reach(net.height() + 8, OLD)
upgrade(OLD)
if not CONTROL:
    assert net.change("--rules", 6) and net.reach(net.height() + 2)
    status, sent = http(net.api(1) + "/v1/transactions?until=final", signed, 30)
    wrong["it did not land under rules 6"] = status != 200 or sent["status"] != "succeeded"
    wrong["the member was not moved"] = not pays_by_passkey("late")
    keys = net.get(f"/v1/accounts/{account}/keys")
    wrong["the derived key still works"] = keys["former_keys"] != derived or len(keys["keys"]) != 1
    net.kill(2)
    net.start(2)
    wrong["a node cannot replay it"] = not net.whole(2, 120) or not net.reach(net.height(), 2)
wrong["the audit fails"] = net.run("audit", "--genesis", net.genesis).returncode != 0
verdict(
    any(wrong.values()),
    "passkeys went wrong: " + "; ".join(it for it in wrong if wrong[it]),
    "the passkey signed only under rules 6",
)
