"""A members' gateway behind the nginx file that the release ships."""

import ssl
import subprocess
from http.client import HTTPConnection, HTTPSConnection

from harness.case import ROOT, WORK, spawn, wait_for
from harness.coop import Coop
from harness.loopback import free_ports, http


class Gateway:
    def __init__(self, coop: Coop, *proxies: str) -> None:
        self.port = free_ports(1)
        self.words = [coop.net.binary, "gateway", "--api", coop.net.api(0), "--treasury", coop.at]
        self.words += ["--url", "https://members.example", "--listen", f"127.0.0.1:{self.port}"]
        self.words += [f"--proxy={it}" for it in proxies]
        self.start()

    def start(self) -> None:
        self.process = spawn(*self.words, stderr=subprocess.DEVNULL)
        wait_for(lambda: http(f"http://127.0.0.1:{self.port}/v1/status")[0] == 200)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(30)


def nginx(name: str, servers: str) -> None:
    """Starts one whose main file logs as Debian's does."""
    folders = "".join(
        f"{it}_temp_path {WORK}/{it}; " for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    main = (
        f"daemon off; master_process off; pid {WORK}/{name}.pid; error_log "
        f"{WORK}/{name}-error.log; events {{}}"
    )
    (WORK / f"{name}.conf").write_text(
        f"{main} http {{ access_log {WORK}/{name}-access.log; {folders} {servers} }}"
    )
    spawn("nginx", "-e", WORK / f"{name}-error.log", "-c", WORK / f"{name}.conf")
    wait_for((WORK / f"{name}.pid").exists)


def shipped_nginx(gateway: Gateway) -> int:
    """deploy/nginx.conf with only its ports and its certificate changed. Gives the port of HTTPS."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=members.example"
    subprocess.run(
        f"{new} -keyout privkey.pem -out fullchain.pem".split(), cwd=WORK, check=True, capture_output=True
    )
    port, text = free_ports(2), (ROOT / "deploy/nginx.conf").read_text()
    for old, own in {
        "127.0.0.1:7480": f"127.0.0.1:{gateway.port}",
        "listen [::]:443": f"listen [::1]:{port}",
        "listen [::]:80": f"listen [::1]:{port + 1}",
        "listen 443": f"listen 127.0.0.1:{port}",
        "listen 80": f"listen 127.0.0.1:{port + 1}",
        "/etc/letsencrypt/live/members.example": str(WORK),
        "/var/log/nginx": str(WORK),
    }.items():
        text = text.replace(old, own)
    nginx("shipped", text)
    return port


def link(port: int, source: str, is_secure: bool = True) -> HTTPConnection:
    """A connection from that loopback address."""
    if not is_secure:
        return HTTPConnection("127.0.0.1", port, 5, (source, 0))
    trusting = ssl.create_default_context(cafile=WORK / "fullchain.pem")
    trusting.check_hostname = False
    return HTTPSConnection("127.0.0.1", port, timeout=5, source_address=(source, 0), context=trusting)


def ask(over: HTTPConnection, path: str) -> int:
    over.request("GET", path)
    reply = over.getresponse()
    reply.read()
    return reply.status
