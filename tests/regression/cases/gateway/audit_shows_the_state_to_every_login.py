"""`audit` replays the chain into a folder in /tmp that every login can read.

An auditor has the usual umask of 022, and runs `audit` as its page prints it. While it runs, which on a real
chain is for hours, another login of the machine copies its folder, and finds the accounts in it. An audit
that is killed leaves the folder there. With --control the umask is 077.

Promise: "Homes, backups, links and plans with bank details are closed to other logins" (0e9937c6), which
closes the like folder of `backup verify`.
Cause: crates/cli/src/commands/audit.rs makes it by `TempDir::with_prefix_in`, whose mode is 0777 less the
umask. The fix is incomplete, and did not cause it.
"""

import os
import signal
import subprocess

from harness.addresses import decode
from harness.case import CONTROL, WORK, broken, say, spawn, until, verdict
from harness.coop import Coop
from harness.modules import module
from harness.signing import Account, deploy

coop, tmp = Coop(sets=["ordinary_units=5000000"]), WORK / "tmp"
net, account = coop.net, decode(coop.account(1001))
coop.do("dividend", 300, "--id", "d27")
# An audit writes once it holds 128 MiB of state. Modules stand in for a large cooperative's.
author, code = Account(net), module('(memory (export "memory") 1) (func (export "run"))')
for _ in range(100):
    # A custom section of 2 ** 17 + 2 ** 16 bytes.
    sent = author.send(*(deploy(code + b"\0\x80\x80\x0c\1x" + os.urandom(3 * 2**16 - 2)) for _ in range(8)))
assert net.ended(sent[-1])["status"] == "succeeded"
assert net.reach(net.height() + 20)
tmp.mkdir()
tmp.chmod(0o1777)
WORK.chmod(0o755)
WORK.parent.chmod(WORK.parent.stat().st_mode | 0o011)  # The runner closes it.

os.umask(0o077 if CONTROL else 0o022)
words = net.command("audit", "--genesis", net.dir / "genesis.json")
audit = spawn(*words, env={**os.environ, "TMPDIR": str(tmp)}, stdout=subprocess.DEVNULL)


def copy(user: int) -> bytes:
    words = ["tar", "-c", "--ignore-failed-read", "-C", str(tmp), "."]
    return subprocess.run(words, capture_output=True, cwd="/", user=user, group=user, extra_groups=[]).stdout


def has_written() -> bool:
    """Leaves the audit paused once its folder has the account, since this short chain takes only a moment."""
    audit.send_signal(signal.SIGSTOP)
    if account in copy(os.getuid()):
        return True
    audit.send_signal(signal.SIGCONT)
    return False


if not until(lambda: has_written() or audit.poll() is not None, 60, 0.005) or audit.poll() is not None:
    broken("the audit ended before it had written the account")
say([f"{it.name} has mode {it.stat().st_mode & 0o777:o}" for it in tmp.iterdir()])
verdict(account in copy(20003), "another login has read a member's account", "another login reads nothing")
