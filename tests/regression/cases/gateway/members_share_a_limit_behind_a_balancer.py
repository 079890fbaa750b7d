"""Behind a load balancer all members share one address's limit, although every proxy is named with --proxy.

One visitor's program asks too often. Twenty others, each at an address of their own, then open the console,
and are told that they have made too many requests. That happens in two usual set-ups:

- The balancer writes `address:port` into X-Forwarded-For, as Azure's Application Gateway does.
- It writes the plain address, and passes the request to the shipped nginx file, which overwrites the header.

With --control it writes the plain address, and passes the request straight to the gateway.

Promise: docs/reference/gateway.md, past a limit "others are not affected. Name each proxy in front of the
gateway with --proxy". docs/tasks/operator.md has both nginx and a load balancer. Cause:
crates/gateway/src/connections.rs, client_of, silently stops at an entry with a port. deploy/nginx.conf sends
$remote_addr, though the gateway reads the header from its end and would be safe with
$proxy_add_x_forwarded_for.
"""

import time
from threading import Event, Thread

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.fronts import Gateway, ask, link, nginx, shipped_nginx
from harness.loopback import free_ports

BALANCER, OTHERS, MOST_REQUESTS = "127.0.0.2", 20, 40_000
coop, wrong = Coop(), []


def refusals(name: str, target: str, client: str) -> int:
    port, is_over, is_done = free_ports(1), Event(), Event()
    scheme, _, server = target.partition("://")
    passing = f'proxy_pass {scheme}://next; proxy_http_version 1.1; proxy_set_header Connection "";'
    marking = f"proxy_bind {BALANCER}; proxy_set_header X-Forwarded-For {client};"
    site = (
        f"listen 127.0.0.1:{port}; keepalive_requests {MOST_REQUESTS}; location / {{ {passing} {marking} }}"
    )
    nginx(name, f"upstream next {{ server {server}; keepalive 8; }} server {{ {site} }}")

    def pester() -> None:
        own = link(port, "127.0.0.9", is_secure=False)
        for _ in range(MOST_REQUESTS):
            if ask(own, "/v1/status") == 429:
                is_over.set()
            if is_done.is_set():
                return

    (asking := Thread(target=pester, daemon=True)).start()
    assert is_over.wait(40), "the limit was never reached"
    statuses = []
    for other in range(OTHERS):
        statuses.append(ask(link(port, f"127.0.0.{100 + other}", is_secure=False), "/"))
        time.sleep(0.037)
    is_done.set()
    asking.join(10)
    say(name, statuses)
    return statuses.count(429)


for name in ("with-ports", "before-nginx"):
    gateway = Gateway(coop, "127.0.0.1", BALANCER)
    target, client = f"http://127.0.0.1:{gateway.port}", "$remote_addr"
    if name == "with-ports" and not CONTROL:
        client += ":$remote_port"
    elif not CONTROL:
        target = f"https://127.0.0.1:{shipped_nginx(gateway)}"
    if refused := refusals(name, target, client):
        wrong.append(f"{refused} of {OTHERS} ({name})")
verdict(
    wrong, f"others were refused for one visitor's requests: {', '.join(wrong)}", "all others were served"
)
