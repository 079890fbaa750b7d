"""Money, locks, lines and steps."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .. import api, proofs
from .. import record as rec
from ..model import Model
from ..wire import u64
from .registry import Evidence, check, noted_by_the_model

noted_by_the_model("nothing_runs_under_a_lock")
noted_by_the_model("lines_keep_their_order")
noted_by_the_model("calls_match_one_piece")
noted_by_the_model("at_most_once")
noted_by_the_model("fees_follow_the_price_list")
noted_by_the_model("transfers_and_cancels_follow_the_rules")


def balance_reads(model: Model) -> Iterator[tuple[rec.Exchange, int, str, int]]:
    for many in model.record.all(rec.BalancesRead):
        for address, balance in zip(many.addresses, many.reply.balances, strict=True):
            yield many, many.reply.height, address, int(balance)
    ones: list[rec.AccountRead | rec.ProofRead] = [
        *model.record.all(rec.AccountRead),
        *model.record.all(rec.ProofRead),
    ]
    for one in ones:
        yield one, one.reply.height, one.reply.address, int(one.reply.balance)


@check
def balances_are_exact(model: Model) -> Evidence:
    for read, height, address, balance in balance_reads(model):
        expected = model.balances.at(address, height)
        if address != model.setup.genesis.fee_account and height <= model.height and balance != expected:
            yield f"node {read.node} at height {height}: {address} holds {balance}, not {expected}"


@check
def fees_reach_the_fee_account(model: Model) -> Evidence:
    """With `balances_are_exact` this shows that money is conserved."""
    opening = None
    for read, height, address, balance in balance_reads(model):
        known = model.setup.first_height <= height <= model.height and not model.blocks[height].others_open
        if address == model.setup.genesis.fee_account and known:
            model.reached["fee account compared"] += 1
            rest = balance - model.balances.at(address, height)
            opening = rest if opening is None else opening
            if rest != opening:
                yield f"node {read.node} at height {height}: the fee account is off by {rest - opening}"


@check
def writes_land_all_at_once(model: Model) -> Evidence:
    for read in model.record.all(rec.ProbeRead):
        height = read.reply.height
        expected = b"".join(map(u64, model.probes.at(read.probe, height))).hex()
        if height <= model.height and read.reply.output != expected:
            yield f"node {read.node} at height {height}: {read.probe} has {read.reply.output}, not {expected}"
    for page in model.record.all(rec.StorageRead):
        count, digest = model.probes.at(page.probe, page.height)
        stored = [(b"c".hex(), u64(count).hex()), (b"d".hex(), u64(digest).hex())] if count else []
        model.reached["entries of storage listed"] += len(page.entries)
        if page.height <= model.height and page.entries != stored:
            yield f"node {page.node} at height {page.height}: {page.probe} lists {page.entries}, not {stored}"


@check
def locks_are_shown(model: Model) -> Evidence:
    for read in model.record.all(rec.AccountRead):
        account = read.reply
        if account.height <= model.height and account.locked != model.locked.at(
            account.address, account.height
        ):
            yield f"node {read.node} has the lock wrong in {account}"


def steps(model: Model) -> dict[str, list[tuple[int, api.Continuation]]]:
    """The steps of every computation in the blocks, other people's too."""
    found = defaultdict(list)
    for height, archived in model.blocks.items():
        for step in archived.block.continuations:
            found[step.computation].append((height, step))
    return found


@check
def computations_keep_stepping(model: Model) -> Evidence:
    heights = {id: [height for height, _ in taken] for id, taken in steps(model).items()}
    for id, life in model.lives.items():
        if life.started is not None:
            heights[id] = [life.started, *heights.get(id, []), life.ended or model.height]
    for id, taken in heights.items():
        for earlier, later in pairwise(taken):
            if later - earlier > model.setup.genesis.params.step_gap_blocks:
                yield f"{id} took no step between blocks {earlier} and {later}"


@check
def steps_follow_one_another(model: Model) -> Evidence:
    found = steps(model)
    for id, taken in found.items():
        for (_, earlier), (height, later) in pairwise(taken):
            if later.step != earlier.step + 1 or later.before != earlier.after:
                yield f"block {height}: {later} does not resume {earlier}"
        if id in model.record.signed and taken[0][1].step != 1:
            yield f"{id} began with step {taken[0][1].step}"
    for id, life in model.lives.items():
        taken = found.get(id, [])
        last = next((height for height, step in taken if step.after is None), None)
        long = life.started is not None and life.started != life.ended
        if last != (life.ended if long and not life.cancelled else None):
            yield f"{id} ended in block {life.ended}, but its last step is in {last}"
        params = model.setup.genesis.params
        offered = min(8 * params.step_units, params.block_units) + sum(step.units for _, step in taken)
        if life.units - life.size_units > offered:
            yield f"{id} used {life.units - life.size_units} units, but its steps offered {offered}"


@check
def waiting_calls_are_never_dropped(model: Model) -> Evidence:
    for id, life in model.lives.items():
        if life.ended is None:
            yield f"{id} is still {life.status} at height {model.height}"


@check
def outcomes_are_changes_of_status(model: Model) -> Evidence:
    for id, changes in model.statuses.changes.items():
        for (earlier, before), (later, after) in pairwise(changes):
            if before == after and id in model.lives:
                yield f"{id} became {before} in block {earlier}, and again in block {later}"


@check
def blocks_list_what_they_did(model: Model) -> Evidence:
    for height, archived in model.blocks.items():
        waiting = {outcome.id for outcome in archived.outcomes if outcome.status == "waiting"}
        parked = {id for id in waiting if model.statuses.at(id, height - 1) != "waiting"}
        if difference := parked ^ set(archived.block.parked):
            yield f"block {height}: `parked` and the outcomes differ in {sorted(difference)[:3]}"
    included = [
        (height, id) for height, archived in model.blocks.items() for id in archived.block.transactions
    ]
    listed = set(included)
    if len({id for _, id in included}) != len(included):
        yield "a transaction is listed as included twice"
    for id, life in model.lives.items():
        is_call = isinstance(life.signed.transaction.action, api.Call)
        if (ran := life.started if is_call else life.ended) and (ran, id) not in listed:
            yield f"block {ran} ran {id} but does not list it"


@check
def spare_units_go_to_the_highest_tip(model: Model) -> Evidence:
    """A computation gets more than the least step only if all with higher tips end in that block.

    A reserved treasury's come before any tip.
    Only a remainder that is too small for a step of its own may pass one that has no step there.
    One that touches many pages is ranked at a part of its tip that no client sees, so any may pass it.
    From rules 7 on, in every second block one at a time may pass the tips by its stake, which is not checked.
    """
    has_stakes = (model.setup.genesis.rules or 0) >= 7
    least = model.setup.genesis.params.step_units
    tips: dict[int, dict[str, tuple[bool, int]]] = defaultdict(dict)
    large: set[str] = set()
    for id, life in model.lives.items():
        if life.started and isinstance(call := life.signed.transaction.action, api.Call):
            if call.method == "spread":
                large.add(id)
            for height in range(life.started + 1, (life.ended or model.height) + 1):
                is_reserved = call.contract in model.roles and model.roles[call.contract][0].reserved
                tips[height][id] = is_reserved, int(call.tip)
    for height, live in tips.items():
        taken = model.blocks[height].block.continuations
        unsated = {id: tip for id, tip in live.items() if model.lives[id].ended != height and id not in large}
        may_pass, staked = has_stakes and height % 2 == 0, None
        for step in (step for step in taken if step.units > least and step.computation in live):
            rivals = unsated if step.units >= 2 * least else [other.computation for other in taken]
            if passed := [id for id in rivals if unsated.get(id, (False, 0)) > live[step.computation]]:
                if (
                    may_pass
                    and staked in (None, step.computation)
                    and not any(unsated[id][0] for id in passed)
                ):
                    staked = None if model.lives[step.computation].ended == height else step.computation
                    continue
                yield f"block {height} gave {step.units} units to {step.computation}, ahead of {passed[0]}"


@check
def proofs_verify(model: Model) -> Evidence:
    """The balance, height and block that a proof names are also held against the chain, like any read."""
    restarts = [change.restart for change in model.record.all(rec.Changed) if change.restart]
    for read in model.record.all(rec.ProofRead):
        try:
            unfolded = proofs.verify(read.reply, model.setup.genesis, restarts)
        except proofs.Rejected as why:
            yield f"node {read.node}: the proof for {read.address} at height {read.reply.height} fails: {why}"
            continue
        if read.reply.address != read.address:
            yield f"node {read.node} proved the balance of {read.reply.address}, not {read.address}"
        model.reached["proofs"] += 1
        model.reached["proofs with credits not yet folded"] += unfolded > 0
