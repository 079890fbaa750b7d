"""The command line. It exits with 0 if every promise held, and 1 if not or if the run was incomplete."""

import argparse
import asyncio
import contextlib
import json
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from .checks import violations
from .devnet import FOLLOWERS, Devnet, found
from .faults import DISASTERS, EXTRA_KINDS, ISOLATED_KINDS, KINDS, Faults
from .machines import isolate
from .model import Model
from .record import Counted, Down, Fault, Mishap, Record, Writer
from .recorder import Nodes, Plan, Upgrade, leave_to_others, record, say
from .restoration import FOLDER, Restoration
from .watchers import COUNTERS
from .workload import KEYS, Load

RECORD = "record.jsonl.gz"
SHOWN = 5
ALL_KINDS = KINDS + EXTRA_KINDS + ISOLATED_KINDS
ISOLATED_DECK = tuple(kind for kind in ALL_KINDS if kind != "failed writes")
"""Isolated nodes run in groups of their own, and a container's root may not lower their limits."""
MUST_REACH = (
    "dividends",
    "calls that waited",
    "computations succeeded",
    "deposits under a lock",
    "approvals short of the threshold",
    "changes of officers",
    "amendments",
    "grants",
    "tallies",
    "imports",
    "exports",
    "proofs",
    "a board's `invite`",
    "outputs of `books`",
    "outputs of `bank export`",
    "elections",
    "upgrades of a contract",
    "calls of another contract",
)
# These depend on timing, or on the faults and nodes chosen.
SHOULD_REACH = (
    "dividends while the register changed",
    "losers that paid",
    "approvals of what has lapsed",
    "cancels in line by an officer",
    "cancels in line by a stranger",
    "votes that waited past the deadline",
    "exports after the register changed",
    "exports by a node without the dividend's block",
    "proofs with credits not yet folded",
    "transactions that only followers acknowledged",
    "answers of a spared follower",
    "questions that waited for a paused node",
    "calls that outlived their node",
    "transactions handed over by a clean stop",
    "transactions that only an undone block held",
    "cancels through another node",
    "reserved payouts beside a higher tip",
    "long token payouts",
    "long token payouts that failed",
    "token transfers during a payout",
    "token transfers that failed",
    "sponsored fees",
    "fees beyond an allowance",
    "transactions that a block denied",
    "changes of keys after their delay",
    "calls with large memory",
    "entries of histories",
    "events",
    "statuses held until final",
    "payments that were final in one request",
    "blocks read in brief",
    "entries of storage listed",
    "refusals as busy",
    "blocks of a new producer",
    "calls that ended at an earlier price",
)


def arguments() -> argparse.Namespace:
    run = argparse.ArgumentParser(add_help=False)
    run.add_argument("--marrowgate", type=Path, required=True, help="the binary")
    run.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    run.add_argument("--duration", type=float, default=60, help="seconds of load")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--rate", type=int, default=300, help="transfers a second")
    run.add_argument("--members", type=int, default=20_000, help="members of the treasury")
    run.add_argument("--probes", type=int, default=50, help="contracts that run long calls at once")
    run.add_argument("--waiting", type=int, default=3000, help="calls sent to wait behind one lock")
    run.add_argument("--voters", type=int, default=150, help="members of each small treasury")
    run.add_argument("--mistakes", action="store_true", help="staff and boards also try what they may not do")
    run.add_argument("--heavy", action="store_true", help="make blocks heavy enough to be run in parts")
    run.add_argument("--clients", type=Path, metavar="INDEX_JS", help="pay by the project's own clients too")

    parser = argparse.ArgumentParser(prog="python3 -m promisecheck")
    commands = parser.add_subparsers(dest="command", required=True)
    devnet = commands.add_parser("devnet", parents=[run], help="record and check a devnet, causing faults")
    devnet.add_argument("--producers", default="4")
    devnet.add_argument("--block-time", default="200ms")
    devnet.add_argument("--profile", default="default")
    devnet.add_argument("--setting", action="append", default=[], help="passed to `marrowgate devnet`")
    devnet.add_argument("--doomed", type=int, default=1, help="producers that lose disks: up to half")
    devnet.add_argument("--faults", nargs="+", choices=ALL_KINDS + DISASTERS, metavar="KIND")
    devnet.add_argument("--isolated", action="store_true", help="as root: cut power and links too")
    devnet.add_argument("--upgrade-from", type=Path, metavar="BINARY", help="begin on release 0.3.0")
    devnet.add_argument("--roll-from", type=Path, metavar="BINARY", help="begin on release 0.5.0")
    devnet.add_argument("--restore", action="store_true", help="at last, go back to a continuous backup")
    attach = commands.add_parser("attach", parents=[run], help="record and check nodes that others run")
    attach.add_argument("--api", nargs="+", required=True, metavar="URL")
    attach.add_argument("--key", type=Path, required=True, help="a key file with 10^16 base units or more")
    attach.add_argument("--doomed", nargs="*", default=[], metavar="URL", help="nodes that will lose a disk")
    attach.add_argument("--spared", nargs="*", default=[], metavar="URL", help="followers that no fault hits")
    attach.add_argument("--lost", metavar="URL", help="a doomed node that you will end for good, last of all")
    attach.add_argument("--alone", action="store_true", help="nobody else sends: check the fee account too")
    commands.add_parser("check", help="check a record again").add_argument("out", type=Path)

    args = parser.parse_args()
    if args.command == "attach" and not set(args.doomed) < set(args.api):
        parser.error("--doomed must name some of the --api URLs, and not all")
    if args.command == "attach" and not set(args.spared) <= set(args.api) - set(args.doomed):
        parser.error("--spared must name --api URLs that are not doomed")
    if args.command == "attach" and args.lost and args.lost not in args.doomed:
        parser.error("--lost must be one of --doomed")
    if args.command == "devnet" and not 1 <= args.doomed <= int(args.producers) // 2:
        parser.error("--doomed must be between 1 and half of --producers")
    if (
        args.command == "devnet"
        and not args.isolated
        and set(args.faults or ()) & {*ISOLATED_KINDS, *DISASTERS}
    ):
        parser.error("power cuts, partitions and an emergency restart need --isolated")
    if args.command == "devnet" and args.restore and not args.isolated:
        parser.error("--restore needs --isolated")
    if args.command == "devnet" and set(args.faults or ()) & set(DISASTERS) and int(args.producers) < 5:
        parser.error("an emergency restart needs --producers 5 or more")
    if args.command != "check" and min(args.members, args.voters) < KEYS:
        parser.error(f"--members and --voters must be at least {KEYS}")
    if args.command != "check" and args.out.exists():
        parser.error(f"{args.out} exists: name a new folder")
    return args


def run(args: argparse.Namespace) -> None:
    if args.command == "devnet" and args.isolated:
        isolate()
    args.out.mkdir(parents=True)
    amounts = (args.rate, args.members, args.probes, args.waiting, args.voters)
    load = Load(*amounts, args.mistakes, args.heavy, args.clients.resolve() if args.clients else None)
    program = args.marrowgate.resolve()
    rolled = args.roll_from.resolve() if args.command == "devnet" and args.roll_from else None

    def plan(nodes: Nodes) -> Plan:
        return Plan(nodes, rolled or program, args.out, args.duration, args.seed, load)

    with contextlib.closing(Writer(args.out / RECORD)) as writer:
        if args.command == "attach":
            doomed, spared = (list(map(args.api.index, urls)) for urls in (args.doomed, args.spared))
            disturb = partial(leave_to_others, args.out, args.api.index(args.lost) if args.lost else None)
            asyncio.run(record(plan(Nodes(args.api, args.key, doomed, spared, args.alone)), writer, disturb))
            return
        options = ["--producers", args.producers, "--block-time", args.block_time, "--profile", args.profile]
        options += [f"--setting={setting}" for setting in args.setting]
        if args.isolated:
            # With hosts the homes are only written, and so can still move to a disk without being copies.
            hosts = ",".join(["127.0.0.1"] * (int(args.producers) + FOLLOWERS))
            options += ["--hosts", hosts, "--base-port", "7400"]
        first = args.upgrade_from.resolve() if args.upgrade_from else rolled or program
        devnet = Devnet(
            first, found(first, args.out / "net", options), writer, args.isolated, bool(args.upgrade_from)
        )
        upgrade = Upgrade(first, partial(devnet.upgrade, program)) if args.upgrade_from else None
        try:
            faults = Faults(
                devnet, args.faults or (ISOLATED_DECK if args.isolated else KINDS), args.doomed, args.seed
            )
            faults.new_release = program if rolled else None
            nodes = Nodes(devnet.urls, devnet.key, faults.doomed, [devnet.spared], alone=True)
            if args.restore:
                devnet.send_backup()
                faults.restoration = Restoration(devnet, args.out / RECORD)
            sequel = faults.restoration.carry_on if faults.restoration else None
            asyncio.run(record(plan(nodes), writer, faults.disturb, upgrade, sequel))
        finally:
            devnet.stop()


def report(folder: Path, must_reach: tuple[str, ...], should_reach: tuple[str, ...]) -> bool:
    recorded = Record.read(folder / RECORD)
    model = Model(recorded)
    found = violations(model)
    for counted in recorded.all(Counted):
        model.reached[counted.what] += counted.more
    for name, evidence in found.items():
        say(f"BROKEN {name}: {len(evidence)} times" if evidence else f"held   {name}")
        for line in evidence[:SHOWN]:
            say(f"         {line}")
    gaps = [f"the run had no {what}" for what in must_reach if not model.reached[what]]
    gaps += [f"the recorder met {mishap.what.splitlines()[-1]}" for mishap in recorded.all(Mishap)[:SHOWN]]
    for gap in gaps:
        say(f"INCOMPLETE: {gap}")
    unreached = [what for what in should_reach if not model.reached[what]]
    for what in unreached:
        say(f"note: the run had no {what}")
    summary = {
        "violations": sum(map(len, found.values())),
        "broken": {name: len(evidence) for name, evidence in found.items() if evidence},
        "checks": len(found),
        "incomplete": gaps,
        "unreached": unreached,
        "blocks": len(model.blocks),
        "transactions": len(model.lives),
        "reached": dict(sorted(model.reached.items())),
        "faults": Counter(fault.kind for fault in recorded.all(Fault)),
        "nodes_seen_down": len({down.node for down in recorded.all(Down)}),
        "entries": Counter(type(entry).__name__ for entry in recorded.entries),
    }
    print(json.dumps(summary))
    return not summary["violations"] and not gaps


def main() -> int:
    args = arguments()
    if args.command != "check":
        run(args)
    is_heavy = args.command != "check" and args.heavy
    held = report(args.out, MUST_REACH + (COUNTERS["streamed_blocks"],) * is_heavy, SHOULD_REACH)
    if (args.out / FOLDER).exists():
        say("the chain that was restored from the continuous backup:")
        held &= report(args.out / FOLDER, ("calls that outlasted a restore", "dividends", "proofs"), ())
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
