"""The shipped nginx file listens only on IPv4, so a member who comes by the domain's IPv6 address is refused.

Most hosts get both kinds of address, and the manual says only to put in the domain and the certificate. With
--control the member comes by IPv4.

Promise: docs/tasks/operator.md, step 4 of serving members. The gateway itself counts IPv6 clients by their
network. Cause: deploy/nginx.conf has no `listen [::]:443 ssl` and no `listen [::]:80`.
"""

import socket

from harness.case import CONTROL, verdict
from harness.coop import Coop
from harness.fronts import Gateway, shipped_nginx

socket.create_server(("::1", 0), family=socket.AF_INET6).close()
port = shipped_nginx(Gateway(Coop(), "127.0.0.1"))
try:
    socket.create_connection(("127.0.0.1" if CONTROL else "::1", port), 5).close()
except ConnectionRefusedError:
    verdict(True, "nothing listens for a member who comes by IPv6")
verdict(False, "", "the member is served")
