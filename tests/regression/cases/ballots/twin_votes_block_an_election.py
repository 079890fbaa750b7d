"""Two members keep a secret election from ever having a result, and every honest vote in it is lost.

Three candidates stand for three seats. Three members vote with the command. Two others each send the same
bytes: a vote for all three, sealed with the randomness 0. Each proof of that vote holds whatever its
challenge is, so the chain accepts it for both rows. The tally lands, but no trustee can decrypt it, and
`export` writes a record that `verify` calls false. With --control only one of them sends those bytes, and the
other uses the command.

Promise: "the proofs' challenge names the ballot and the voter, so nobody can cast a copy of another's vote"
(internals/secret-ballots.md); a secret ballot counts each member's last vote, and its record verifies.

Cause: `vote::equation` (crates/ballot/src/vote.rs) takes the identity as a ciphertext's first point. If a
ballot has as many seats as choices, the challenge then drops out of every equation. `fetch_votes`
(crates/treasury/src/secret/fetch.rs) keeps the wanted votes in a map by tracker, so the second row's
overwrites the first's, and `Checker::finish` finds one vote too few. A ballot has only one tally.
"""

import json

from harness.addresses import sheet
from harness.case import CONTROL, say, verdict
from harness.coop import file
from harness.net import Net, ballot
from harness.signing import le, sized

GENERATOR = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")
NAMES = ("Ann", "Bo", "Cleo")

net = Net(block_time="100ms")
voters = [net.user() for _ in range(5)]
made = net.treasury(sheet([(str(id), it[1], 1) for id, it in enumerate(voters)]))
treasury, trustees = made["treasury"], [net.user() for _ in range(3)]
net.json("treasury", "trustees", "appoint", treasury, "--id", "agm", *(it[1] for it in trustees))
for key, _ in trustees * 3:
    net.json("trustee", "join", treasury, "--id", "agm", key=key)
choices = [word for name in NAMES for word in ("--choice", name)]
net.json(*ballot(treasury, "open", "board", "Who is elected?", *choices, "--seats", 3, "--secret", "agm"))
for key, _ in voters[: 4 if CONTROL else 3]:
    net.json(*ballot(treasury, "vote", "board", "Ann", "Bo"), key=key)

# For each choice the ciphertext (0, G), and then four points and three numbers, which are all 0.
vote = (bytes(32) + GENERATOR) * 3 + bytes(32 * 7 * 3)
data = sized(b"board") + sized(vote) + le(0, 4)
for key, _ in voters[4 if CONTROL else 3 :]:
    net.run("contract", "call", made["ballots"], "cast_secret", "--input", data.hex(), key=key)

for verb in "close", "tally":
    net.json(*ballot(treasury, verb, "board"))
for key, _ in trustees:
    net.run("trustee", "decrypt", treasury, "--id", "board", key=key)
shown = net.json(*ballot(treasury, "show", "board"))
record = file("record.json", net.attempt(*ballot(treasury, "export", "board")).stdout)
verified = net.run("treasury", "ballot", "verify", record, "--genesis", net.dir / "genesis.json")
net.run("audit", "--genesis", net.dir / "genesis.json")
say(shown["stage"], json.dumps(shown.get("tally")))
verdict(
    "tally" not in shown or verified.returncode,
    "the election can get no result, and its record is called false",
    "the election has a result, and its record verifies",
)
