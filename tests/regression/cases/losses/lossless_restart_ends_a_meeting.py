"""A lossless restart of the chain ends a meeting whose trustees are still joining, and blames an honest one.

The first of three trustees has run `trustee join` when the operators restart the chain, and lose nothing.
That trustee is then told that their file is missing, and the others that the first one's commitment is false.
The meeting can never get a key. With --control the restart comes before anyone has joined.

Promise: "A lossless restart ends none" of the earlier meetings (tasks/secret-ballots.md), and "a false
message shows which trustee sent it" (internals/secret-ballots.md).

Cause: `made_on` (crates/treasury/src/secret/timeline.rs) finds a meeting's timeline only from a complete set
of commitments. Until then `Reader::origin` takes the present one, so those who join after the restart bind
their commitments to another timeline than those before, and `Trustee::new` looks for a file of another name.
"""

from harness.addresses import sheet
from harness.case import CONTROL, verdict
from harness.operators import Operators
from harness.runbook import assemble, card, join

net = Operators(1)
trustees = [net.user() for _ in range(3)]
treasury = net.treasury(sheet([("ada", trustees[0][1], 1)]))["treasury"]
meeting = (treasury, "--id", "agm")
net.json("treasury", "trustees", "appoint", *meeting, *(it[1] for it in trustees))
if not CONTROL:
    net.json("trustee", "join", *meeting, key=trustees[0][0])

net.stop(0)
join(net, 0, assemble(net, [card(net, 0)])["hash"])
net.start(0)
assert net.whole(0)
assert [it.get("declares_loss", False) for it in net.get("/v1/chain")["changes"]] == [False]

for key, _ in trustees * 3:
    net.run("trustee", "join", *meeting, key=key)
is_ready = net.json("treasury", "trustees", "show", *meeting)["ready"]
verdict(not is_ready, "the meeting can get no key after a lossless restart", "the key is made")
