"""`audit` without `--genesis` passes whatever chain the node serves.

The node that the auditor asks runs a chain with another genesis than the cooperative's. With --control the
auditor gives their own copy of the genesis.
"""

from harness.case import CONTROL, verdict
from harness.net import Net

true, other = Net(start=False), Net()
other.payee("shop")
assert other.attempt("audit", "--genesis", other.dir / "genesis.json").returncode == 0
audit = other.run("audit", *(["--genesis", true.dir / "genesis.json"] if CONTROL else []))
verdict(audit.returncode == 0, "the audit passed another chain", "the audit did not pass it")
