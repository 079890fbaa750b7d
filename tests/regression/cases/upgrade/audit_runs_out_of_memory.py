"""One long call, for 0.15 coins, makes `audit` take gigabytes, for ever after.

Check P6 runs each computation again in one piece, and holds all that it writes in memory. Nodes wrote it to
disk a step at a time, and freed it when the call failed. docs/reference/audit.md gives the audit a cache of
256 MiB, 128 MiB of new state and six blocks. Here it has 1 GiB, as the node had. --control cancels the call
just before its end, so that it is not run again.
"""

import subprocess

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import DEEPEN, module
from harness.net import Net
from harness.signing import COIN, Account, call, cancel

CODE = module(f"""(memory 1)
  {DEEPEN}
  (func (export "both") (call $build)
    (loop $again
      (i32.store (i32.const 1024) (i32.add (i32.load (i32.const 1024)) (i32.const 1)))
      (call $storage_set (i32.const 0) (i32.const 256) (i32.const 1024) (i32.const 4))
      (call $snapshot_keep (i32.const 0) (i32.const 0) (i32.const 0))
      (br $again)))""")
CAP = ["prlimit", f"--data={1 << 30}", "--core=0"]
net = Net(block_time="500ms", start=False)
net.start(0, *CAP)
assert net.ready(0) == "ready"
stranger = Account(net, COIN)
signed = stranger.sign(call(stranger.deploy(CODE), "both", units=10**5 * (9 if CONTROL else 1) + 50_000))
(id,) = stranger.post([signed])
if CONTROL:
    wait_for(lambda: (net.get(f"/v1/transactions/{id}").get("progress") or {}).get("units", 0) > 150_000, 400)
    stranger.send(cancel(signed[1]["nonce"]))
done = net.ended(id, 400)
say(f"the call {done['status']} after {done['units']} units")
say(f"the node is {net.state(0)}, with {net.megabytes()} MB")
audit = subprocess.run(
    [*CAP, *net.command("audit", "--genesis", net.dir / "genesis.json")], capture_output=True, text=True
)
say("audit exits", audit.returncode, audit.stderr[:200], audit.stdout[-60:])
verdict("memory allocation" in audit.stderr, "the audit ran out of memory", "the audit ended")
