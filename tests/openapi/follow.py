"""Follows a payment and reads a balance, with the client that `run` has generated."""

import json
import os
import subprocess
import sys
import time

from generated import Client
from generated.api.default import account, transaction
from generated.models import Account, Problem, TransactionInfo


def run(*words: str) -> dict[str, str]:
    return dict(json.loads(subprocess.check_output([sys.argv[1], "--json", *words])))


client = Client(os.environ["MARROWGATE_API"], httpx_args={"trust_env": False})
payee = run("key", "new", "payee.json")["address"]
payment = run("transfer", payee, "12.5", "--wait", "none")["id"]

deadline = time.monotonic() + 60
while not (isinstance(info := transaction.sync(payment, client=client), TransactionInfo) and info.final):
    assert time.monotonic() < deadline, info
    time.sleep(0.1)
assert info.status == "succeeded", info

paid = account.sync(payee, client=client)
assert isinstance(paid, Account) and paid.balance == "12500000", paid
refusal = account.sync("nobody", client=client)
assert isinstance(refusal, Problem) and refusal.code == "bad_request", refusal
print("The generated client has followed the payment")
