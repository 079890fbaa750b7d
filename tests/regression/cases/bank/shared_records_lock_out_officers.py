"""Officers who share a folder of records, as the manual tells them to, can neither approve nor pay.

Ann and Bob each have their own login, and share one folder that only their group can enter. Ann proposes a
dividend by bank. Her command saves the record and its note there with mode 0600, whatever her umask and the
folder's group. Bob's `approve` fails with "Permission denied". So does any dividend of his, even in coins,
because it reads every note in the folder. With --control both use one login.

Promise: docs/tasks/bank-payouts.md, "Give all officers one private, shared folder, and name it with
--records". Cause: crates/treasury/src/bank/records.rs, save, keeps the 0600 of its temporary file, and
Records::lacking fails on a note that it cannot read.
"""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from harness.banks import Bank
from harness.case import BINARY, CONTROL, WORK, capture, say, verdict
from harness.coop import Coop, file

GROUP, ANN, BOB = 20000, 20001, 20001 if CONTROL else 20002
coop, bank = Coop(members=3), Bank()
(ann, _), (bob, _) = coop.net.board(coop.at, 2, 2)
for folder in (WORK, WORK.parent):
    folder.chmod(0o755)
program = shutil.copy(BINARY, WORK / "marrowgate")
shared = WORK / "records"
shared.mkdir()
os.chown(shared, 0, GROUP)
shared.chmod(0o2770)
details = file("details.csv", f"member,name,iban\n1001,Ada Obi,{bank.account(1)}\n")
details.chmod(0o644)


def run(user: int, key: Path, verb: str, *more: object) -> subprocess.CompletedProcess[str]:
    home = WORK / key.stem
    home.mkdir(exist_ok=True)
    for it in (home, shutil.copy(key, home / "key.json")):
        os.chown(it, user, GROUP)
    words = [
        program,
        "--api",
        coop.net.api(0),
        "--key",
        "key.json",
        *coop.words(verb, *more),
        "--records",
        shared,
    ]
    who: dict[str, Any] = {
        "user": user,
        "group": GROUP,
        "extra_groups": [],
        "umask": 0o007,
        "cwd": home,
        "env": {"HOME": str(home)},
    }
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=60, **who)
    say(user, verb, f"[exit {done.returncode}]", done.stderr.strip().splitlines()[-1:])
    return done


paying = ("--bank", details, "--bank-rows", 1, *bank.payer, "--new", 1)
proposal = capture(r"proposal +(\w{64})", run(ANN, ann, "dividend", 900, "--id", "d27", *paying).stdout)
say({it.suffix: oct(it.stat().st_mode & 0o777) for it in shared.iterdir()})
tries = [run(BOB, bob, "approve", proposal, "--new", 1), run(BOB, bob, "dividend", 30, "--id", "in-coins")]
failed = sum(it.returncode != 0 for it in tries)
verdict(
    failed,
    f"{failed} of Bob's 2 commands fail on Ann's files in their shared folder",
    "Bob approves and proposes",
)
