"""A payment without --id of a member's whole balance reports an earlier payment as its own, and pays nothing.

A member's job, in a new container each time, passes on each grant of 20. In the second run a proxy answers
the read of a nonce with 502. The command then takes the series' first place again. A payment that empties its
account has no drawn mark, so it is the first run's very transaction, which the command prints as a new
payment. With --control the job passes on 19 coins, and the second run is refused.
"""

import os
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from harness.case import CONTROL, WORK, verdict
from harness.coop import Coop
from harness.loopback import free_ports

coop = Coop()
net = coop.net


class Proxy(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0))) or None
        status, reply = 502, b"Bad Gateway"
        if "/nonces/" not in self.path:
            node = HTTPConnection("127.0.0.1", net.port)
            node.request(self.command, self.path, body, dict(self.headers))
            answer = node.getresponse()
            status, reply = answer.status, answer.read()
        self.send_response_only(status)
        for name, value in [] if status == 502 else answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply)

    do_POST = do_GET


proxy = ThreadingHTTPServer(("127.0.0.1", free_ports(1)), Proxy)
Thread(target=proxy.serve_forever, daemon=True).start()
payee, (key, account), coins = net.payee("savings"), coop.join(1001), 19 if CONTROL else 20
words = ("transfer", payee, coins, "--account", account)
coop.do("grant", 20, "--id", "january")
net.json(*words, key=key)
coop.do("grant", 20, "--id", "february")
os.environ["XDG_STATE_HOME"] = str(WORK / "new container")
second = net.run(*words, key=key, api=f"http://127.0.0.1:{proxy.server_port}")
is_false = second.returncode == 0 and "sent before" not in second.stdout and coop.coins(payee) < 2 * coins
verdict(is_false, "two runs each reported a new payment, and one was made", "no run reported another's")
