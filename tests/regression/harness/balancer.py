"""nginx in front of nodes."""

from collections.abc import Iterable

from harness.case import WORK, spawn, wait_for
from harness.loopback import free_ports, http


def balancer(servers: Iterable[str], more: str = "", locations: str = "") -> str:
    """Starts nginx with those `server` lines, and `more` in its location, or else with other `locations`."""
    port, kinds = free_ports(1), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    locations = locations or f"location / {{ proxy_pass http://nodes; {more} }}"
    (WORK / "nginx.conf").write_text(f"""daemon off; master_process off; pid {WORK}/nginx.pid; events {{}}
      http {{ access_log off; {"".join(f"{it}_temp_path {WORK}/{it}; " for it in kinds)}
        upstream nodes {{ {"".join(f"server {it}; " for it in servers)} }}
        server {{ listen 127.0.0.1:{port}; {locations} }} }}""")
    spawn("nginx", "-e", WORK / "error.log", "-c", WORK / "nginx.conf")
    wait_for(lambda: http(f"http://127.0.0.1:{port}/v1/status")[0])
    return f"http://127.0.0.1:{port}"
