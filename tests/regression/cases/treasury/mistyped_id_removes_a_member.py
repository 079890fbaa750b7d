"""A whole sheet has 1003 typed as 1030, and the script always gives --new-people. Both totals are right, so
the member is removed, and a stranger's id gets her shares. Nobody was to leave, and the treasurer says so if
a terminal asks. With --control the id is right.
"""

import os
import pty
import subprocess

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.counts import totals

coop = Coop()
sheet = file("all.csv", f"member,shares\n1001,10\n1002,10\n{1003 if CONTROL else 1030},10\n")
words = (sheet, "--new-people", "--yes", *totals(3, 30))
coop.run("import", *words, as_typed=True)
coop.run("import", *words, "--leaving", 0)


def answer(typed: bytes) -> int:
    keyboard, terminal = pty.openpty()
    os.write(keyboard, typed)
    command = coop.net.command(*coop.words("import", *words), as_typed=True)
    return subprocess.run(command, stdin=terminal, stderr=terminal, timeout=60).returncode


answer(b"0\n")
is_removed = coop.run("statement", 1030).returncode == 0
assert answer(b"1\n") == 0
verdict(is_removed, "a mistyped id removed a member", "nobody left unannounced")
