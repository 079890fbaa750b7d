"""The Rust client reads from below a height that its own event stream has given it as final.

A shop follows `events_of` behind nginx, which sends each request to another node: a producer, and a follower
100 ms away. There is no fault. On each deposit that the stream calls final, the same client reads the
balance, and gets the balance from before the deposit. Heights in events never reach `Seen`. --control has
only the producer behind nginx.
"""

import subprocess
import time

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, spawn, verdict
from harness.laggard import Laggard
from harness.loopback import http
from harness.rust import rust_program

program = rust_program(
    "shop",
    """
    let shop = arguments[1].parse().unwrap();
    let mut events = client.events_of(&[shop], marrowgate_types::Height(0));
    let mut has_deposit = false;
    loop {
        match events.next().await.unwrap() {
            marrowgate_client::api::Event::Outcomes(it) => has_deposit |= !it.outcomes.is_empty(),
            marrowgate_client::api::Event::Final(block) if std::mem::take(&mut has_deposit) => {
                println!("{} {}", block.height.0, client.account(shop).await.unwrap().height.0);
            }
            _ => {}
        }
    }
""",
)
link, shop, wrong = Laggard(block_time="1s"), someone("shop"), 0
net, link.delay = link.net, 0.1
readers = []
api = balancer(f"127.0.0.1:{net.port + 2 * i}" for i in range(1 if CONTROL else 2))
# One of two readers gets its stream from the producer.
for _ in range(2):
    readers.append(spawn(program, api, shop, stdout=subprocess.PIPE, text=True))
    time.sleep(1)
for n in range(10):
    net.json("transfer", shop, 1)
    for reader in readers:
        assert reader.stdout
        seen, read = map(int, reader.stdout.readline().split())
        wrong += read < seen
    if n % 2:
        http(f"{api}/v1/status")
verdict(wrong, f"{wrong} of 20 reads were from before a block that the same client had seen final")
