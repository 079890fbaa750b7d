"""The shipped nginx file writes down which IP address reads which member's account, whenever the gateway
restarts.

The file turns the access log off, because "paths name members' accounts, and a log would tie those to their
IP addresses". But nginx's error log has the client's address and the path too, for each request that finds
the gateway away. Every open console asks for its own account all the time, so one restart lists every member
who is online.

With --control the gateway is not restarted.

Promise: the comment in deploy/nginx.conf, and docs/reference/gateway.md, "you can restart it at any time".
Cause: deploy/nginx.conf sets no `error_log`, so the main file's applies.
"""

from harness.case import CONTROL, WORK, say, verdict
from harness.coop import Coop
from harness.fronts import Gateway, ask, link, shipped_nginx

coop = Coop()
gateway = Gateway(coop, "127.0.0.1")
port, members = shipped_nginx(gateway), {f"127.0.0.{11 + i}": coop.account(1001 + i) for i in range(3)}
if not CONTROL:
    gateway.stop()
say([ask(link(port, address), f"/v1/accounts/{account}") for address, account in members.items()])
if not CONTROL:
    gateway.start()

lines = [line for log in WORK.glob("*.log") for line in log.read_text().splitlines()]
tied = [it for it in lines if any(address in it and account in it for address, account in members.items())]
say(tied[:1])
verdict(tied, f"nginx has logged {len(tied)} of 3 accounts with their members' addresses", "no log ties them")
