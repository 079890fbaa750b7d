"""An operator gives `init` the address to listen on, 0.0.0.0, as the one to advertise.

`init`, `genesis assemble` and `join` accept that. If all do so no block is ever made, and nothing names the
address. Each of the three is given it here, as is a node whose settings already have it.
"""

import json
import subprocess

from harness.case import BINARY, CONTROL, WORK, say, verdict
from harness.net import Net

HOST = "127.0.0.1" if CONTROL else "0.0.0.0"
net = Net(start=False)
silent: list[object] = []


def run(*words: object) -> subprocess.CompletedProcess[str]:
    command = [str(it) for it in (BINARY, "--json", *words)]
    return subprocess.run(command, capture_output=True, text=True, cwd=WORK, check=False)


def refuse(*words: object) -> None:
    done = run(*words)
    say(*words[:2], "exits with", done.returncode, done.stderr)
    if not (done.returncode == 0 if CONTROL else done.returncode != 0 and HOST in done.stderr):
        silent.append(words[:2])


refuse("init", "--home", "first", "--advertise", f"{HOST}:7401")
card = json.loads(run("init", "--home", "second", "--advertise", "127.0.0.1:7401").stdout)
terms = ["--name=coop", f"--fee-account={card['key']}", f"--fund={card['key']}=1000"]
made = json.loads(run("genesis", "assemble", *terms, "second/card.json").stdout)
(WORK / "edited.json").write_text(json.dumps({**card, "endpoint": f"{HOST}:7401"}))
refuse("genesis", "assemble", *terms, "--out=other.json", "edited.json")
options = [f"--hash={made['hash']}", f"--setting=peers.advertise={HOST}:7401"]
refuse("genesis", "join", "genesis.json", "--home", "second", *options)

net.edit(0, 'advertise = "127.0.0.1', f'advertise = "{HOST}')
net.up()
if not CONTROL and "peers.advertise" not in net.whole_log(0):
    silent.append(("node",))
verdict(silent, f"nothing names the address: {silent}", "each names the address")
