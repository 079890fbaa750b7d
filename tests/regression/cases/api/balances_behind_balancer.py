"""The Rust client's `balances` cannot read the 400,000 members behind a balancer that sends each request to
another node.

It needs 14 requests at one height, and only the node that had the first holds that state. With no fault it
begins again for 30 s, and fails with `history_unavailable`. There are four producers and two followers, the
client 25 ms away. --control has one node behind nginx.
"""

import subprocess
from functools import partial

from harness.addresses import someone
from harness.balancer import balancer
from harness.case import CONTROL, say, verdict
from harness.laggard import Relay
from harness.net import Net
from harness.rust import rust_program

program = rust_program(
    "balances",
    """
    let addresses = vec![arguments[1].parse().unwrap(); 400_000];
    match client.balances(&addresses).await {
        Ok(it) => println!("ok {}", it.balances.len()),
        Err(error) => println!("{error}"),
    }
""",
)
net = Net(4, 2, block_time="200ms")
relays = [Relay(partial(int, net.port + 2 * i), 0.05) for i in range(1 if CONTROL else 6)]
api = balancer(f"127.0.0.1:{it.port}" for it in relays)
say(out := subprocess.check_output([program, api, someone("a")], text=True))
verdict(not out.startswith("ok"), "the balances cannot be read", "they were read")
