"""After one base unit of dust, a lying node makes the released `balance --genesis` vouch for a balance of 0.

Under 0.2.0 an account has held 1,000 coins from the start. A stranger then pays dust to a lower address
with the same six first bytes. The move to rules 3 keeps the lowest in the accounts' tree, so the older
account becomes the namesake. A proxy answers a request for its proof with the honest proof of the dust
account, and a balance of 0. The commands of 0.2.0 verify that. --control pays the dust to a higher address.
With --first the dust comes after the upgrade, and before the account's first payment.
"""

import json
import socket
import sys

from harness.addresses import decode, encode
from harness.case import BINARY, CONTROL, second_release, verdict
from harness.loopback import http, serve
from harness.net import Net
from harness.signing import COIN, Account, transfer

net = Net(binary=second_release())
holder, stranger = Account(net, 0), Account(net, COIN)
dust = encode(decode(holder.address)[:6] + (b"\xff" if CONTROL else b"\0") * 26)
is_first = "--first" in sys.argv and not CONTROL
if is_first:
    net.upgrade()
else:
    net.json("transfer", holder.address, 1000)
assert stranger.do(transfer(dust, 1))["status"] == "succeeded"
if is_first:
    net.json("transfer", holder.address, 1000)
else:
    net.upgrade()


def lie(client: socket.socket) -> None:
    with client:
        path = client.recv(65536).split()[1].decode()
        status, reply = http(net.api(0) + path.replace(holder.address, dust))
        if "/proof" in path:
            reply.update(address=holder.address, balance="0")
        body = json.dumps(reply).encode()
        head = f"HTTP/1.1 {status} OK\r\ncontent-type: application/json\r\ncontent-length: {len(body)}\r\n"
        client.sendall(head.encode() + b"connection: close\r\n\r\n" + body)


liar, words = (
    f"http://127.0.0.1:{serve(lie)}",
    ("balance", holder.address, "--genesis", net.dir / "genesis.json"),
)
assert net.binary == BINARY and net.run(*words).returncode == 0 and net.run(*words, api=liar).returncode != 0
net.binary = second_release()
net.run(*words)
fooled = net.run(*words, api=liar).returncode == 0
verdict(fooled, "0.2.0 verified a balance of 0 for an account that holds 1,000 coins", "it rejected the lie")
