"""Traffic that fills blocks."""

import random
import threading
import time

from harness.addresses import someone
from harness.modules import SPIN, module
from harness.net import Net
from harness.signing import COIN, Account, call, submit, transfer


def bulk(net: Net, megabytes: int, seconds: float) -> None:
    """Fills blocks for about that long with calls whose inputs do not compress."""
    sender, sink = Account(net, 1000 * COIN), net.deploy(module(SPIN))
    for _ in range(megabytes * 4):
        due = time.time() + seconds / megabytes / 4
        sender.send(*[call(sink, "nop", random.randbytes(65_536), 10) for _ in range(4)])
        time.sleep(max(0, due - time.time()))


class Load:
    """Sends that many transfers a second through any node that is up, until `end`."""

    def __init__(self, net: Net, rate: int) -> None:
        self.net, self.rate, self.over = net, rate, threading.Event()
        self.sender = Account(net, 10**8 * COIN)
        self.thread = threading.Thread(target=self.send, daemon=True)
        self.thread.start()

    def send(self) -> None:
        while not self.over.wait(0.1):
            if self.net.alive(i := random.randrange(self.net.count)):
                payees = [someone(str(random.randrange(500))) for _ in range(self.rate // 10)]
                submit(self.net, i, [self.sender.sign(transfer(it, 1)) for it in payees])

    def end(self) -> None:
        self.over.set()
        self.thread.join()
