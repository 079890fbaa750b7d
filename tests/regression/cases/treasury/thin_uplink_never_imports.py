"""Over an uplink of 600 kbit/s, a treasury of 40,000 members can never be loaded.

The Rust client makes requests of up to 1 MB. The node allows a body 10 s, and answers `bad_request`, which
the client takes for a refusal for good. It neither retries nor splits, so every rerun fails alike. --control
has 2 Mbit/s.
"""

from harness.addresses import sheet, someone
from harness.case import CONTROL, say, sh, verdict
from harness.cluster import Cluster

net = Cluster(1, block_time="500ms")
made = net.json("treasury", "create", sheet([("first", someone("first"), 1)]))
sh(
    "sh",
    "-c",
    f"tc qdisc replace dev v0x root tbf rate {2000 if CONTROL else 600}kbit burst 32k latency 200ms",
)
file = sheet([("first", someone("first"), 1)] + [(f"m{i}", someone(f"m{i}"), i + 1) for i in range(40000)])
for _ in range(2):
    done = net.attempt("treasury", "import", made["treasury"], file, "--yes")
    say(*done.stderr.splitlines()[-1:])
verdict(done.returncode, "the import failed, and failed again", "it was imported")
