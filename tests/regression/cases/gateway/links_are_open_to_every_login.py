"""The manual's command for invitations leaves every member's link where any login can read it, and one claims
an account.

The treasurer types the manual's `treasury invite … > links.csv` under the usual umask of 022. The command has
no way to write the file itself, and says nothing of the file's mode, so the links lie in a file of mode 0644.
Another user of the machine takes one, and claims that member's account with their dividend in it. With
--control the umask is 077.

Promise: docs/tasks/treasurer.md, task 2, and "whoever holds a link can claim that account". Keys, records and
the bank's files are all written for their owner alone. Cause: crates/cli/src/commands/treasury/invite.rs
prints the links to standard output, whatever file that is.
"""

import os
import subprocess
from typing import Any

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop

for folder in (WORK, WORK.parent):
    folder.chmod(0o755)
coop = Coop(members=3)
coop.do("dividend", 900, "--id", "d27")
os.umask(0o077 if CONTROL else 0o022)
links = WORK / "links.csv"
with links.open("w") as out:
    words = coop.net.command(*coop.words("invite", "--url", "https://pay.coop.example"))
    done = subprocess.run(words, stdout=out, stderr=subprocess.PIPE, text=True, stdin=subprocess.DEVNULL)
say(f"invite [exit {done.returncode}]", done.stderr.splitlines()[-1:], oct(links.stat().st_mode & 0o777))

stranger: dict[str, Any] = {"user": 20003, "group": 20003, "extra_groups": [], "cwd": "/"}
rows = subprocess.run(["cat", str(links)], capture_output=True, text=True, **stranger).stdout.splitlines()[1:]
if not rows:
    verdict(False, "", "another login gets no link")
key, _ = coop.new_key("stranger.json")
account = coop.net.json("claim", rows[0].split(",")[1], key=key)["account"]
verdict(
    True, f"another login read {len(rows)} links, and claimed an account with {coop.coins(account)} coins"
)
