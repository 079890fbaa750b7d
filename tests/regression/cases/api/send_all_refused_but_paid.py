"""The Rust client's `send_all` ends with a plain refusal, though tens of thousands of its transfers are on
the node's disk and are paid.

The chain halts for 40 s under a payroll of 150,000 transfers (the project's own example, `bulk`). The node
takes the first chunks and then is full. After 30 s the error is the node's `busy`, as `Refused` or
`Rejected`, and not `OutcomeUnknown`: doubt is tracked for one chunk only. A caller who follows
docs/reference/api.md takes that to mean that nothing can take effect, and signs the payroll anew. With
--control there is no halt. It builds the example with cargo.
"""

import os
import signal
import subprocess
import time

from harness.case import CONTROL, ROOT, say, sh, verdict
from harness.net import Net

sh("cargo", "build", "-q", "--locked", "--workspace", "--example", "bulk")
bulk = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug/examples/bulk"
net = Net(producers=2, block_time="1s")
key, payer = net.user(100_000)
before = net.balance(payer)
if not CONTROL:
    net.signal(signal.SIGSTOP, 1)
done = subprocess.run(
    list(map(str, [bulk, net.api(0), key, 150_000])), capture_output=True, text=True, timeout=170
)
say(f"exit {done.returncode}:", (done.stderr or done.stdout).strip()[:400])
say("pending at the node:", pending := net.get("/v1/status")["pending"])
net.signal(signal.SIGCONT, 1)
time.sleep(10)
say("the payer has since spent", spent := (before - net.balance(payer)) / 10**6, "coins")
wrong = done.returncode != 0 and "OutcomeUnknown" not in done.stderr and spent > 0
verdict(
    wrong, f"send_all reported a refusal, and {pending} of its transfers were paid", "the answer was true"
)
