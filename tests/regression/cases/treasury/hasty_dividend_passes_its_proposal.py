"""With `--wait none`, a sole officer's dividend passes its proposal, and a cancel moves its record date.

A balancer gives the proposal to a follower that is cut off, and all else to the producer. While the dividend
runs, a member leaves. The officer cancels the payout, and pays again. With --control the producer gets both.
"""

from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread

from harness.case import CONTROL, verdict
from harness.coop import Coop, file
from harness.laggard import Laggard
from harness.loopback import free_ports

link = Laggard(sets=["block_units=250", "max_live=10"])
coop = Coop(members=3000, net=link.net)
net, leaver = coop.net, coop.account(1002)
assert net.reach(net.height(), 1)


class Balancer(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        is_first = not CONTROL and not link.cut and self.path.split("?")[0] == "/v1/transactions"
        link.cut |= is_first
        node = HTTPConnection("127.0.0.1", net.port + 2 * is_first)
        body = self.rfile.read(int(self.headers.get("content-length", 0))) or None
        node.request(self.command, self.path, body, dict(self.headers))
        answer = node.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer.read())

    do_POST = do_GET


balancer = ThreadingHTTPServer(("127.0.0.1", free_ports(1)), Balancer)
Thread(target=balancer.serve_forever, daemon=True).start()
dividend = ("dividend", 9_000, "--id", "dividend-2026")
payout = net.begin("running", *coop.words(*dividend), api=f"http://127.0.0.1:{balancer.server_port}")
coop.do("import", file("today.csv", "member,shares\n1002,remove\n"), "--changes")
net.json("cancel", payout)
coop.do(*dividend)
verdict(not coop.coins(leaver), "the member of the record date was not paid", "the record date stayed")
