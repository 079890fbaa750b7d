"""A rerun without --id pays twice if it would empty the account, and its read of a nonce fails.

A member gets 20 coins, and a job pays 10 of them. Its second try has a new container, and a gateway answers
its first two reads of a nonce with 502. The command goes on without having seen the series, since its nonce
will protect it. But it then sees that just 10 coins are left, and draws a new name. With --control the member
gets 21 coins.
"""

import os
import socket
import subprocess
from contextlib import suppress
from threading import Thread

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop
from harness.loopback import serve

coop = Coop()
net, failures = coop.net, [b"HTTP/1.1 502 Bad Gateway\r\ncontent-length: 0\r\n\r\n"] * 2


def gateway(client: socket.socket) -> None:
    def answer() -> None:
        with suppress(OSError):
            while data := node.recv(1 << 16):
                client.sendall(data)

    with suppress(OSError), client, socket.create_connection(("127.0.0.1", net.port)) as node:
        Thread(target=answer, daemon=True).start()
        while data := client.recv(1 << 16):
            if failures and b"/nonces/" in data:
                client.sendall(failures.pop())
            else:
                node.sendall(data)


payee, (key, account) = net.payee("shop"), coop.join(1001)
net.json("transfer", account, 21 if CONTROL else 20)
pay = ("transfer", payee, 10, "--account", account)
with open("/dev/full", "w") as full:
    assert subprocess.run(net.command(*pay, key=key), stdout=full).returncode != 0
assert int(coop.coins(payee)) == 10
os.environ["XDG_STATE_HOME"] = str(WORK / "second-container")
net.run(*pay, key=key, api=f"http://127.0.0.1:{serve(gateway)}")
assert not failures
verdict(coop.coins(payee) > 11, "the rerun paid again", "it was paid once")
