"""On an accepted genesis whose fee account holds 2^128 - 1 base units, a top-up makes the node panic, at each
restart too.

A receipt adds the fee that a call has paid for its size to its reserve (Prepaid::receipt). That fee has come
back to the sender, who is the fee account, so a top-up can reserve it again, and the sum overflows when the
call ends. --control reserves 100,000 base units less.
"""

import json
import shutil
import time

from harness.case import CONTROL, WORK, say, verdict
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call, top_up

net, ALL = Net(start=False), 2**128 - 1
me, home, genesis = json.loads(net.key.read_text())["address"], net.home(0), WORK / "genesis.json"
shutil.rmtree(home)
net.json("init", "--home", home, "--advertise", f"127.0.0.1:{net.port + 1}")
net.json(
    "genesis",
    "assemble",
    "--name=all",
    f"--fee-account={me}",
    f"--fund={me}={ALL}",
    "--set=decimals=0",
    "--block-time=300ms",
    "--out",
    genesis,
    home / "card.json",
)
net.json(
    "genesis",
    "join",
    genesis,
    "--home",
    home,
    "--hash",
    net.json("genesis", "show", genesis)["hash"],
    f"--setting=api.listen=127.0.0.1:{net.port}",
    f"--setting=peers.listen=127.0.0.1:{net.port + 1}",
)
net.up()
owner, most = Account(net), ALL - 200 - 100_000 * CONTROL
contract = owner.deploy(module('(func (export "spin") (loop $again (br $again)))'))
units = next(it for it in range(100_000, 200_000) if most % it < 10_000)
id = owner.send(call(contract, "spin", bytes(60_000), units))[0]
time.sleep(1)
owner.send(top_up(1, units, most // units - 1))
deaths = 0
for _ in range(3):
    time.sleep(6)
    if net.alive(0):
        break
    deaths += 1
    say(
        net.state(0),
        [it[:200] for it in net.whole_log(0).splitlines() if "panic" in it or "overflow" in it][:2],
    )
    net.start(0)
verdict(
    deaths == 3,
    "the node panicked, and again at each of two restarts",
    f"the call has {net.ended(id, 5).get('status')}, and the node lives",
)
