"""A contract that pays itself, asks another for a view, and then spends that money again."""

import json
from typing import Any

from harness.addresses import decode
from harness.case import CONTROL
from harness.contracts import text
from harness.modules import module
from harness.net import Net
from harness.signing import COIN, Account, Action, call, le

LONG = 1_000_000
PAY_ALL = "(call $transfer (i32.const 0) (i32.const 112))"
PAY_NOTHING = "(call $transfer (i32.const 0) (i32.const 400))"


def deploy_payer(owner: Account, before: str = "", after: str = "") -> str:
    """It pays its caller `before` and `after` it computes. With --control it does not pay itself."""
    oracle = owner.deploy(module('(memory (export "memory") 1) (func (export "price"))'))
    to_itself = "" if CONTROL else "(call $transfer (i32.const 32) (i32.const 112))"
    return owner.deploy(
        module(f"""(memory (export "memory") 1)
  (data (i32.const 200) {text(decode(oracle) + b"price")})
  (func (export "settle") (local $left i32)
    (call $context (i32.const 0))
    (drop (call $input (i32.const 300) (i32.const 4)))
    {to_itself}
    (drop (call $view (i32.const 200) (i32.const 232) (i32.const 5)
                      (i32.const 0) (i32.const 0) (i32.const 0) (i32.const 0)))
    {before}
    (local.set $left (i32.load (i32.const 300)))
    (loop $work (br_if $work (local.tee $left (i32.sub (local.get $left) (i32.const 1)))))
    {after})""")
    )


def settle(payer: str, rounds: int) -> Action:
    """A call with one coin attached."""
    return call(payer, "settle", le(rounds, 4), units=500_000, value=COIN)


def simulated_failure(net: Net, payer: str) -> Any:
    """That of a long call, if it has one."""
    words = ("contract", "simulate", payer, "settle", "--input", le(LONG, 4).hex(), "--value", 1)
    return json.loads(net.attempt("--json", *words).stdout)["failure"]
