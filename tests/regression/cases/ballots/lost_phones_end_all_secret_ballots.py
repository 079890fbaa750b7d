"""Once two of four members have replaced a lost phone, their cooperative never gets a secret result again.

Both follow the treasurer's task for a lost phone, long before any ballot. Later all four vote, on their own
devices. The trustees refuse, and say "The board can hold it again". It does, all four vote again, and they
refuse again. Neither `replace-key` nor `ballot open` warned, and no message names a way out. With --control
only one has lost a phone.

Promise: docs/tasks/secret-ballots.md, any three trustees "can decrypt", and one meeting "serves any number of
ballots". The page states the new rule, but not that it is for good. 0957298c caused this: 0.6.0 decrypts.

Cause: `caller_was_rekeyed` asks whether a board has *ever* approved a key for the account, and nothing clears
that. `withheld` (crates/treasury/src/secret/turnout.rs) then wants 3 other votes, even if no more exist.
"""

import time

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.net import ballot

coop = Coop(4, block_time="100ms")
net, members = coop.net, {}
for id in range(1001, 1005):
    key, _ = coop.new_key(f"{id}.json")
    net.json("claim", coop.invite(id, "--delay", "2s")["links"][0]["link"], key=key)
    members[id] = key
for id in (1001,) if CONTROL else (1001, 1002):
    members[id], address = coop.new_key(f"{id}-new-phone.json")
    assert coop.run("replace-key", id, address).returncode == 0
time.sleep(3)
trustees = [net.user() for _ in range(2)]
coop.do("trustees appoint", "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", coop.at, "--id", "agm", key=key)

for name in "mill", "mill-again":
    if net.run(*ballot(coop.at, "open", name, "Sell the mill?", "--secret", "agm")).returncode:
        verdict(False, "the board was told before anybody voted")
    for (id, key), choice in zip(members.items(), ("yes", "no", "yes", "yes"), strict=True):
        net.json(*ballot(coop.at, "vote", name, choice, "--account", coop.account(id)), key=key)
    for verb in "close", "tally":
        net.json(*ballot(coop.at, verb, name))
    for key, _ in trustees:
        # Half of the votes are by new keys, so the trustees first ask the members, as the manual says.
        net.run(
            "trustee", "decrypt", coop.at, "--id", name, *["--affected-votes", 2] * (not CONTROL), key=key
        )
shown = net.json(*ballot(coop.at, "show", "mill-again"))
verdict(shown.get("chosen") != ["yes"], "all voted twice, and there is no result", "there is a result")
