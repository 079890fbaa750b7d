"""`send_all`, repeated as the docs advise, fails with an error that says nothing can take effect, and all is
paid.

Its contract is "the error is OutcomeUnknown unless none of them can take effect". A payroll times out in a
halt, and is sent again by the same client while the node restarts. `send_all` begins by asking for the node's
status, and passes that request's error on as it is: `Unreachable`, where `send` and `submit` give
`OutcomeUnknown`. A caller that goes by the contract signs the payroll anew. With --control the node stays up.
"""

import signal
import subprocess

from harness.addresses import someone
from harness.case import CONTROL, say, spawn, until, verdict
from harness.net import Net
from harness.rust import rust_program

PAYROLL = """
use std::time::Duration;
use marrowgate_client::{Error, Wait};
use marrowgate_types::{Action, Amount, SecretKey};
let (key, client) = (SecretKey::from_seed([7; 32]), client.with_patience(Duration::from_secs(3)));
println!("{}", key.address());
let signer = client.signer(key).await.unwrap();
let pay = Action::Transfer { to: arguments[1].parse().unwrap(), amount: Amount(1_000_000) };
let list: Vec<_> = (0..100).map(|_| signer.sign(pay.clone()).unwrap()).collect();
let wait = Wait { timeout: Some(Duration::from_secs(5)), ..Wait::FINAL };
println!("ready");
for _ in std::io::stdin().lines() {
    match client.send_all(&list, wait, drop).await {
        Ok(_) => println!("paid"),
        Err(Error::OutcomeUnknown { .. }) => println!("unknown"),
        Err(error) => println!("not taken: {error:?}"),
    }
}"""
program, staff = rust_program("payroll_again", PAYROLL), someone("staff")
net = Net(producers=2, block_time="1s")
child = spawn(program, net.api(0), staff, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
assert child.stdin and child.stdout
net.json("transfer", child.stdout.readline().strip(), 1000)
child.stdout.readline()


def send() -> str:
    assert child.stdin and child.stdout
    child.stdin.write("\n")
    say("send_all gave:", answer := str(child.stdout.readline().strip()))
    return answer


net.signal(signal.SIGSTOP, 1)
assert send() == "unknown"
if not CONTROL:
    net.kill(0)
again = send()
if not CONTROL:
    net.start(0)
net.signal(signal.SIGCONT, 1)
until(lambda: net.balance(staff), 30)
say("the staff have", paid := net.balance(staff) // 10**6, "coins")
verdict(
    again.startswith("not taken") and paid,
    "the error was not OutcomeUnknown, and the list was paid",
    "the answer was true",
)
