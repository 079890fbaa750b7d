"""An auction is settled without a bid that was held in time, because the bid waits for a token's upgrade.

Its deadline goes by `held_ms`, so that "waiting for a lock makes nobody late". A bid calls a token
that is being upgraded, and so waits in the token's line. `settle` comes after the deadline, passes it, and
finds no bid. The bid then succeeds too. With --control the token is not upgraded.
"""

import json
import os
import shutil
import time
from pathlib import Path

from harness.case import CONTROL, WORK, say, verdict
from harness.net import Net

os.environ["CARGO_TARGET_DIR"], os.environ["CARGO_BUILD_JOBS"] = str(WORK / "target"), "4"
net, project = Net(), WORK / "sale"
net.json("contract", "new", project)


def build(name: str, option: str, items: str) -> Path:
    source = f"use marrowgate_sdk::prelude::*; #[contract({option})] mod sale {{ use super::*; {items} }}"
    (project / "src/lib.rs").write_text(source)
    net.json("contract", "build", project)
    return Path(shutil.copy(project / "sale.wasm", WORK / f"{name}.wasm"))


TAKE = "#[call(open)] fn take() {}"
MIGRATE = "#[migrate] fn slow() { for it in 0..30_000_000u32 { core::hint::black_box(it); } }"
AUCTION = """const END: Value<u64> = Value::new(1);
  const BEST: Value<u32> = Value::new(2);
  #[init] fn init() { END.set(&(context().time_ms + 4_000)) }
  #[call] fn bid(token: Address) {
      require!(Some(context().held_ms) <= END.get(), "too late");
      Callee(token).call::<()>("take", &());
      BEST.set(&9);
  }
  #[call] fn settle() -> u32 {
      require!(Some(context().held_ms) > END.get(), "too soon");
      BEST.get().unwrap_or(0)
  }"""
token = net.json("contract", "deploy", build("v1", "callable", TAKE), "--upgradable")["contract"]
second = build("v2", "callable", TAKE + MIGRATE)
auction = net.json("contract", "deploy", build("auction", "", AUCTION))["contract"]
net.json("contract", "call", auction, "init")
if not CONTROL:
    net.begin("running", "contract", "upgrade", token, second)
words = ("contract", "call", auction, "bid", json.dumps({"token": token}))
bid = net.begin("succeeded" if CONTROL else "waiting", *words)
time.sleep(5)
best = net.json("contract", "call", auction, "settle")["result"]
say(f"the auction was settled at {best}, and the timely bid of 9 {net.ended(bid)['status']}")
verdict(best != 9, "waiting for a lock made a timely bid miss the settlement", "the bid counts")
