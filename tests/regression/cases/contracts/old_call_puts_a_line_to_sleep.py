"""A stranger's old call keeps a contract's whole line asleep, long after every upgrade has ended.

A vault calls whichever token a depositor names, and then its owner's price feed. A stranger's deposit waits
for the stranger's own endless upgrade, which holds nobody up. Much later the owner upgrades vault and feed
together, and the stranger lets go. The deposit joins the vault's line, and meets the feed's upgrade. The
line then sleeps for an eighth of that call's age, which is 9 days after 72. Nothing is locked, and no stop
wakes it. With --control the deposit is sent just before the upgrades.
"""

from harness.addresses import decode
from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import CALLABLE, addresses, deploy_all, upgrade
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, cancel

net = Net(block_time="50ms", sets=["block_units=3000", "max_live=10"])
owner, user, stranger = (Account(net, 1000 * COIN) for _ in range(3))
PLAIN = module(SPIN) + CALLABLE
(token,), (feed,) = (deploy_all(it, [PLAIN], upgradable=True) for it in (stranger, owner))
CALL = """(drop (call $call (i32.const {}) (i32.const 32) (i32.const 3) (i32.const 0) (i32.const 0)
  (i32.const 128) (i32.const 0) (i32.const 0)))"""
VAULT = module(f"""(memory 1) (data (i32.const 0) {addresses([feed])} "nop") {SPIN} (func (export "deposit")
  (drop (call $input (i32.const 64) (i32.const 32))) {CALL.format(64)} {CALL.format(0)})""")
VAULT += CALLABLE
(vault,) = deploy_all(owner, [VAULT], upgradable=True)


def begin(account: Account, action: Action, state: str) -> tuple[str, int]:
    signed = account.sign(action)
    account.post([signed])
    wait_for(lambda: net.status(signed[0]) == state)
    return signed[0], signed[1]["nonce"]


_, endless = begin(stranger, upgrade(token, PLAIN, PLAIN, "main", 10**8), "running")
assert net.reach(net.height() + (800 if CONTROL else 0))
begin(stranger, call(vault, "deposit", decode(token)), "waiting")
assert net.reach(net.height() + (0 if CONTROL else 800))
# The owner ends each migration by a cancel, which stands for its last step.
_, of_vault = begin(owner, upgrade(vault, VAULT, VAULT, "main", 10**8), "running")
_, of_feed = begin(owner, upgrade(feed, PLAIN, PLAIN, "main", 10**8), "running")
stranger.do(cancel(endless))
owner.do(cancel(of_vault))
free = owner.do(cancel(of_feed))["ended_height"]
assert net.get("/v1/computations")["computations"] == []
ended = user.do(call(vault, "nop"))["ended_height"]
say(f"the last lock lifted in block {free}, and a call that was sent after that ran in {ended}")
verdict(ended > free + 60, "a stranger's old call keeps an unlocked contract asleep", "the vault went on")
