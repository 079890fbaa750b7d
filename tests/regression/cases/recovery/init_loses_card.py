"""A power cut soon after `init` has succeeded loses card.json, or leaves it empty, and nothing can make it
again.

`init` writes the card without a sync. If it is empty, `genesis join` refuses. If it is gone, `genesis join`
succeeds and silently leaves out the address that `init --advertise` was given. `init` cannot be run again,
since the key exists. --control lets the disk be synced before the cut.
"""

import json
import re
import shutil
import subprocess
from typing import Any

from harness.case import BINARY, CONTROL, WORK, say, verdict
from harness.disks import Disk

disk, faults = Disk("machine"), []
disk.prove()


def mg(*words: object) -> tuple[int, Any]:
    done = subprocess.run([BINARY, "--json", *map(str, words)], capture_output=True, text=True, cwd=WORK)
    return done.returncode, json.loads(done.stdout) if done.returncode == 0 else done.stderr.strip()


owner = mg("key", "new", "owner.json")[1]["address"]
for name, journal_commits in ("a", False), ("b", True):
    home = disk.path / name
    assert mg("init", "--home", home, "--advertise", "127.0.0.1:9555")[0] == 0
    shutil.copyfile(home / "card.json", WORK / f"{name}.json")
    (WORK / "genesis.json").unlink(missing_ok=True)
    assert (
        mg(
            "genesis",
            "assemble",
            "--name",
            "case",
            "--fee-account",
            owner,
            "--fund",
            f"{owner}=1000",
            f"{name}.json",
        )[0]
        == 0
    )
    if journal_commits:
        disk.commit()
    if CONTROL:
        disk.sync()
    disk.cut()
    card = home / "card.json"
    say("after the cut the card", f"has {card.stat().st_size} bytes" if card.exists() else "is gone")
    say("init again:", mg("init", "--home", home, "--advertise", "127.0.0.1:9555"))
    status, said = mg(
        "genesis",
        "join",
        "genesis.json",
        "--home",
        home,
        "--hash",
        mg("genesis", "show", "genesis.json")[1]["hash"],
        "--seeds",
        "127.0.0.1:9556",
    )
    settings = (
        re.findall(r"(?m)^(?:advertise|listen) = .*", (home / "settings.toml").read_text())
        if status == 0
        else []
    )
    say("genesis join:", status, said, settings)
    if 'advertise = "127.0.0.1:9555"' not in settings:
        faults.append("genesis join fails" if status else "the home has lost its address and port")
verdict(faults, "; ".join(faults), "the card survived")
