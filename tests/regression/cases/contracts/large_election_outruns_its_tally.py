"""`ballot tally` prepays too little for an election with many seats and candidates, and fails every time.

100 members with unlike shares fill 50 seats from 2,000 candidates. The command allows a tenth of a unit for
each seat and candidate, but ranking takes more when most candidates have votes and few are tied. The dry run
passes. The tally runs out of units and keeps the fee. With --control the election has 9 seats.
"""

import random

from harness.addresses import sheet
from harness.case import CONTROL, WORK, verdict
from harness.net import Net, ballot
from harness.signing import COIN, Account, call, le, sized, transfer

SEATS, CANDIDATES = 9 if CONTROL else 50, 2_000
net, draw = Net(), random.Random(1)
rich, members = Account(net), [Account(net, 0) for _ in range(100)]
net.ended(rich.send(*(transfer(it.address, COIN) for it in members))[-1])
made = net.treasury(sheet((f"m{i}", it.address, draw.randint(1, 10_000)) for i, it in enumerate(members)))
treasury, names = made["treasury"], WORK / "names.csv"
names.write_text("candidate\n" + "".join(f"name {i}\n" for i in range(CANDIDATES)))
net.json(*ballot(treasury, "open", "council", "Who sits?", "--seats", SEATS, "--candidates", names))
votes = []
for member in members:
    marks = b"".join(le(it, 2) for it in sorted(draw.sample(range(CANDIDATES), SEATS)))
    data = sized(b"council") + le(SEATS, 4) + marks + le(0, 4)
    votes.append(member.sign(call(made["ballots"], "cast_marks", data)))
assert all(net.ended(id)["status"] == "succeeded" for id in rich.post(votes))
net.json(*ballot(treasury, "close", "council"))
net.run(*ballot(treasury, "tally", "council", "--dry-run"))
tally = net.run(*ballot(treasury, "tally", "council"))
assert tally.returncode == 0 or "prepaid" in tally.stderr
net.json(*ballot(treasury, "tally", "council", "--max-units", 100_000))
verdict(tally.returncode, "the tally runs out of the units that the command chose", "it is tallied")
