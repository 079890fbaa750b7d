"""`audit` does not run again the calls that began in the block of a change of parameters.

A long call begins in every block while the producers raise `step_units`. Nothing disturbs any of them, yet
the audit covers fewer than have ended. With --control nothing is changed.
"""

import threading

from harness.case import CONTROL, say, verdict, wait_for
from harness.contracts import deploy_all
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, call

net = Net(block_time="500ms", sets=["max_live=100"])
user, done = Account(net, 1000 * COIN), threading.Event()
sent: list[str] = []
LONG = module("""(func (export "long") (local $n i32)
  (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 400000)))))""")
contracts = deploy_all(user, [LONG] * 60)


def send() -> None:
    while contracts and not done.wait(0.25):
        sent.extend(user.send(call(contracts.pop(), "long", units=20_000)))


(sender := threading.Thread(target=send)).start()
if not CONTROL:
    net.json("chain", "propose", "--set", "step_units=300", key=net.home(0) / "key.json")
    wait_for(lambda: net.get("/v1/chain")["epoch"] == 1)
assert net.reach(net.height() + 2) and contracts
done.set()
sender.join()
assert all(net.ended(it)["status"] == "succeeded" for it in sent)
report = net.json("audit", "--genesis", net.dir / "genesis.json")
ended, rerun = int(report["computations"]), int(report["computations_rerun"])
say(rerun, "of", ended, "computations were run again")
assert ended == len(sent)
verdict(rerun < ended, "the audit left out calls", "it ran each again")
