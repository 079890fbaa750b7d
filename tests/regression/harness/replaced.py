"""Gives a new network a past in which its genesis had another producer and other parameters."""

import json
import re
import shutil
from typing import TYPE_CHECKING

from harness.case import wait_for

if TYPE_CHECKING:
    from harness.net import Net

FIRST = {"block_time_ms": 110, "unit_price": "7"}


def replace_genesis(net: "Net") -> None:
    """A lone founder seats the producers and leaves, and they set their parameters. All then stop."""
    nodes, founder, file = range(net.count), net.count + 5, net.dir / "genesis.json"
    address = f"127.0.0.1:{net.port + 2 * founder + 1}"
    net.json("init", "--home", net.home(founder), f"--advertise={address}")
    genesis = json.loads(file.read_text())
    seats, params = genesis["producers"], genesis["params"]
    card = json.loads((net.home(founder) / "card.json").read_text())
    genesis |= {"producers": [{"name": card["name"], "key": card["key"]}], "params": params | FIRST}
    file.write_text(json.dumps(genesis))
    terms = ["--hash", net.json("genesis", "show", file)["hash"], f"--seeds={address}"]
    terms += [f"--setting=api.listen=127.0.0.1:{net.port + 2 * founder}"]
    net.json("genesis", "join", file, "--home", net.home(founder), *terms)
    net.admit_anyone(founder)
    settings = {it: it.read_text() for it in (net.home(i) / "settings.toml" for i in nodes)}
    for path, text in settings.items():
        path.write_text(re.sub(r"(?m)^#? ?seeds = \[[^]]*]", f'seeds = ["{address}"]', text))
        shutil.rmtree(path.parent / "data", ignore_errors=True)
        shutil.copy(file, path.parent)
    for i in (founder, *nodes):
        net.start(i)
    assert all(net.ready(i, 60) == "ready" for i in nodes)

    def change(*words: object) -> None:
        before = net.get("/v1/chain")
        first, *others = (net.dir / it["name"] / "key.json" for it in before["producers"])
        proposal = net.json("chain", "propose", *words, key=first)["proposal"]
        for key in others[: before["final_quorum"] - 1]:
            net.json("chain", "approve", proposal, key=key)
        for i in nodes:
            await_epoch(i, before["epoch"] + 1)

    def await_epoch(i: int, epoch: int) -> None:
        wait_for(lambda: net.get("/v1/chain", i).get("epoch") == epoch, 90, "the change")

    for i in range(len(seats)):
        (net.dir / "seat.json").write_text(json.dumps(card | seats[i] | {"name": f"node{i}"}))
        change("--add", net.dir / "seat.json")
    change("--remove", card["name"])
    wait_for(lambda: all(net.metrics(i).get("lacking_segments") == 0 for i in range(len(seats))), 90)
    change(*(f"--set={name}={params[name]}" for name in FIRST))
    net.stop()
    net.nodes.clear()
    shutil.rmtree(net.home(founder))
    for path, text in settings.items():
        path.write_text(text)
