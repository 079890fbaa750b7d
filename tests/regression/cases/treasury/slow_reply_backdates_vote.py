"""With every clock right, one slow reply dates a member's latest vote before their earlier one, which then
stands.

A vote's date is held to at most `latest block - time taken + 2 slots`, where the time taken runs until the
last reply has come. So a reply that is 15 s on its way dates the vote 11 s before it was asked for. The
member votes `yes` through a follower that crashes with the vote on its disk. Told that the outcome is
unknown, they vote `no` through the producer, on a link that stalls once, and that is final. The follower
restarts, and the old `yes` replaces it. --typescript casts the second vote as the console does. --control
leaves the stall out.
"""

import json
import subprocess
import sys
import time

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict
from harness.laggard import Laggard, Relay
from harness.net import ballot
from harness.web import typescript

VOTE = """const [library, api, file, fund] = process.argv.slice(1);
const { Client, Key, Treasury } = await import(library);
const client = new Client(api), key = Key.fromFile((await import("node:fs")).readFileSync(file, "utf8"));
const { action } = await (await Treasury.open(client, fund)).prepareVote(key.address, "agm", 1);
console.log((await client.send((await client.signer(key)).sign(action))).status);
process.exit();"""

link = Laggard(block_time="2s")
net = link.net
key, member = net.user()
treasury = net.treasury(sheet([("a", member, 1)]))["treasury"]
net.json(*ballot(treasury, "open", "agm", "Merge?"))
time.sleep(3)
held = net.run(*ballot(treasury, "vote", "agm", "yes", "--timeout", "3s"), key=key, api=link.api_that_cuts())
assert "is unknown" in held.stderr, "the follower must hold the vote"
net.kill(1)
link.cut = False

phone = Relay(lambda: net.port)
seen: set[object] = set()


def stall(data: bytes) -> None:
    """Holds up the question for the member's last vote."""
    if b"last_vote" in data and len(data) < 1000 and "stalled" not in seen and not CONTROL:
        seen.add("stalled")
        time.sleep(15)


phone.watch = stall
api = f"http://127.0.0.1:{phone.port}"
if "--typescript" in sys.argv:
    words = ["node", "--input-type=module", "-e", VOTE, typescript(), api, str(key), treasury]
    status = subprocess.check_output(words, text=True).strip()
    say("TypeScript's vote for no:", status)
    assert status == "succeeded"
else:
    assert net.run(*ballot(treasury, "vote", "agm", "no"), key=key, api=api).returncode == 0
assert CONTROL or "stalled" in seen
net.start(1)
assert net.ready(1) == "ready"
time.sleep(6)
net.json(*ballot(treasury, "close", "agm"))
tally = {it["choice"]: it["shares"] for it in net.json(*ballot(treasury, "tally", "agm"))["tally"]}
say("the tally is", json.dumps(tally))
verdict(
    tally["yes"] == "1", "the earlier vote replaced the latest, which was final", "the latest vote stands"
)
