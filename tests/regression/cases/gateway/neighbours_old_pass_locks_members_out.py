"""One member's program, whose pass has expired, keeps every other member at its address from signing in.

A shop's till forgets to renew its pass, and asks again at once whenever it is refused, on one connection.
Other members share its address, as behind a mobile carrier or in the meeting's hall. Each shows a valid new
pass, as after signing in, every quarter of an hour, or after a restart of the gateway, and is told "you have
made too many requests". The promise is 50 requests a second for each key, that an address is limited only
"without a pass", and that past a limit "others are not affected".

`Gateway::admit` (crates/gateway/src/passes.rs) refuses a pass that it has not seen yet by its address's
count, before it has looked at it. With --control the till has an address of its own.
"""

import time
from http.client import HTTPConnection
from threading import Thread

from harness.case import CONTROL, say, verdict
from harness.coop import Coop
from harness.gateways import Gateway

TRIES, SECONDS = 40, 18
coop = Coop()
net, (shop_key, shop), (key, account) = coop.net, coop.join(1001), coop.join(1002)
gateway = Gateway(net, coop.at, net.api(0))
expired, ends = gateway.sign_pass(shop, shop_key, minutes=-1), time.time() + SECONDS


def till() -> None:
    link = HTTPConnection("127.0.0.1", gateway.port, 5, ("127.0.0.2" if CONTROL else "127.0.0.1", 0))
    while time.time() < ends:
        link.request("GET", f"/v1/accounts/{shop}/history", headers={"marrowgate-pass": expired})
        link.getresponse().read()
        time.sleep(0.001)


(asking := Thread(target=till)).start()
time.sleep(5)
replies = []
for _ in range(TRIES):
    replies.append(gateway.ask(gateway.sign_pass(account, key), f"/v1/accounts/{account}"))
    time.sleep(0.25)
asking.join()
refused = [it for it in replies if it[0] != 200]
say(len(refused), "of", TRIES, "sign-ins were refused", refused[:1])
verdict(
    len(refused) > TRIES / 2, "a member with a valid pass was refused for another's requests", "all signed in"
)
