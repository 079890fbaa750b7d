"""`approve --dry-run` passes a batch of returns that then fails, because a late request in it is in doubt.

The bank returns 100 payments. The last is Ada's, whose old key has stood in Ben's row. The fund looks for
doubt only as it credits each, and the command's trial ends before that one. So the dry run finds nothing,
and the real command is sent, fails and costs its fee. With --control her key was never in another row.
"""

import re
from concurrent.futures import ThreadPoolExecutor

from harness.addresses import sheet
from harness.case import CONTROL, WORK, capture, verdict
from harness.coop import file
from harness.net import Net
from harness.refunds import WAITS, correct
from harness.statements import confirmed

net = Net()
(key, old), (_, new), (bens_key, bens) = net.user(), net.user(), net.user()
treasury = net.treasury(sheet([("ada", old, 10), ("ben", bens, 10)]))["treasury"]
net.json("treasury", "bank", "offer", treasury, "--currency", "EUR")
with ThreadPoolExecutor(8) as pool:
    list(
        pool.map(lambda i: net.json("treasury", "cash-out", treasury, 1, "--id", i, key=bens_key), range(99))
    )
net.json("treasury", "cash-out", treasury, 300, key=key)
details = file(
    "details.csv", "member,name,iban\nada,Ada,NL91ABNA0417164300\nben,Ben,DE02120300000000202051\n"
)
terms = ("--id", "may", "--out", WORK / "may.xml", "--payer", "Co-op", "--iban", "DE89370400440532013000")
net.json(*confirmed(net, "treasury", "bank", "export", treasury, details, *terms))
net.json("treasury", "rekey", treasury, "ada", new)
for ben in [] if CONTROL else [old, bens]:
    correct(net, treasury, {"ben": ben})
ann, bob = (it[0] for it in net.board(treasury, 2, 2))
references = re.findall("<EndToEndId>(.*?)<", (WORK / "may.xml").read_text())
proposed = net.attempt("--json", "treasury", "bank", "return", treasury, *references, "--id", "r", key=ann)
if WAITS in proposed.stderr:
    verdict(False, "the proposal is refused")
approve = ("treasury", "approve", treasury, capture(r'"proposal": ?"(\w+)"', proposed.stdout))
planned, done = net.attempt(*approve, "--dry-run", key=bob), net.run(*approve, key=bob)
verdict(
    planned.returncode == 0 and done.returncode, "the dry run passed, and the approval failed", "they agree"
)
