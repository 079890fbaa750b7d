"""No reply of the API says whether it may be stored. Varnish and several CDNs then keep it for minutes by
default, and here nginx does the same. After a final payment, `balance` prints the old balance with no mark,
and so does a request with max_age_ms=0. A dead node's health stays 200. With --control the proxy stores
nothing.
"""

import time

from harness.case import CONTROL, WORK, say, spawn, verdict, wait_for
from harness.loopback import free_ports, http
from harness.net import Net

net, port, kinds = Net(), free_ports(1), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
# This time holds only for a reply with no Cache-Control.
storing = "" if CONTROL else "proxy_cache replies; proxy_cache_valid 200 404 120s;"
(WORK / "nginx.conf").write_text(f"""daemon off; master_process off; pid {WORK}/nginx.pid; events {{}}
  http {{ access_log off; {"".join(f"{it}_temp_path {WORK}/{it}; " for it in kinds)}
    proxy_cache_path {WORK}/cache keys_zone=replies:1m;
    server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass {net.api(0)}; {storing} }} }} }}""")
spawn("nginx", "-e", WORK / "error.log", "-c", WORK / "nginx.conf")
api, shop = f"http://127.0.0.1:{port}", net.payee("shop")
wait_for(lambda: http(f"{api}/v1/health")[0] == 200)


def answers() -> list[str]:
    printed = [net.attempt("balance", shop, api=api) for _ in range(20)]
    return [it.stdout + it.stderr for it in printed]


strict = f"{api}/v1/accounts/{shop}?max_age_ms=0"
answers(), http(strict)
net.json("transfer", shop, 5)
time.sleep(5)
old = [it for it in answers() if " 0.000001" in it and "stale" not in it]
say(f"5 s after the payment was final, {len(old)} of 20 runs of `balance` lack it\n", *old[:1])
say("with max_age_ms=0:", reply := http(strict)[1])
net.kill(0)
say("the health of the dead node:", http(f"{api}/v1/health"))
verdict(old or reply["balance"] == "1", "old balances pass for current ones", "every answer has the payment")
