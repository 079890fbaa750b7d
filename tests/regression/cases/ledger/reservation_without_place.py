"""A reservation that is made while every place is held gets no place, if an ended one's computation is still
live.

Strangers hold every place. The steward reserves A, whose call gets a place beyond max_live, then ends that
reservation and reserves B. is_kept_free allows max_live + the number of reservations, which A's call still
fills. So B's call waits for as long as the strangers and A's call last, though the genesis has room for its
step. max_live is 4 here. --control leaves A's call out.
"""

from harness.case import CONTROL, say, verdict, wait_for
from harness.modules import module
from harness.net import Net
from harness.signing import Account, call

net = Net(block_time="100ms", sets=["max_live=4"])
owner, stranger = Account(net, 10**12), Account(net, 10**12)
code = module("""(func (export "endless") (loop $again (br $again)))
  (func (export "long") (local $i i32) (loop $again (br_if $again
    (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const 2000000)))))""")
a, b, *others = [owner.deploy(code) for _ in range(6)]
stranger.send(*[call(it, "endless", units=10**9, tip=1) for it in others])
wait_for(lambda: len(net.get("/v1/computations")["computations"]) == 4)
net.json("contract", "reserve", a)
if not CONTROL:
    owner.send(call(a, "endless", units=10**9))
    wait_for(lambda: net.get(f"/v1/accounts/{a}").get("locked"))
net.json("contract", "unreserve", a)
net.json("contract", "reserve", b)
assert net.get(f"/v1/contracts/{b}")["reserved"]
began, status = net.height(), owner.do(call(b, "long", units=100_000), 15)
say(
    f"{net.height() - began} blocks later its call is {status['status']}:",
    (status.get("waiting") or {}).get("message"),
)
verdict(status["status"] == "waiting", "the reserved contract's call has no place", "it ran")
