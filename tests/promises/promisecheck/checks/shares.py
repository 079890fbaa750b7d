"""P8: the waits that no stranger can lengthen."""

from collections import defaultdict
from collections.abc import Iterator

from .. import api
from ..model import Life, Model
from .registry import Evidence, check

SHORT_CALL_BLOCKS = 15
"""What the docs give for a line of 50,000, which is more than a run ever has waiting."""
PAYOUT_START_BLOCKS = 2
PAYOUT_UNITS, PAYOUT_BLOCKS = 3_000_000, 900


def turns(model: Model) -> Iterator[tuple[Life, api.Call, int]]:
    """Each call that ran, and the block from which it had neither a lock nor a call before it."""
    free: dict[str, int] = defaultdict(int)
    started = set()
    for height, archived in model.blocks.items():
        for life in (model.lives[each.id] for each in archived.outcomes if each.id in model.lives):
            if isinstance(call := life.signed.transaction.action, api.Call):
                if life.started == height and life.signed.id not in started:
                    started.add(life.signed.id)
                    yield life, call, max(life.held, free[call.contract])
                if life.ended == height:
                    free[call.contract] = height


@check
def short_calls_run_soon(model: Model) -> Evidence:
    for life, call, turn in turns(model):
        if call.contract in model.codes:
            continue
        if life.started and life.started == life.ended and life.started - turn > SHORT_CALL_BLOCKS:
            yield f"{life.signed.id} could have run in block {turn}, and ran in {life.started}"


@check
def reserved_payouts_are_on_time(model: Model) -> Evidence:
    """The bound is that of dividend day, in proportion to the payout's units."""
    reserved = {treasury.fund for treasury in model.setup.treasuries if treasury.reserved}
    long = [(life, call, turn) for life, call, turn in turns(model) if life.started != life.ended]
    for life, call, turn in (each for each in long if each[1].contract in reserved):
        began, ended = life.started or 0, life.ended or model.height
        model.reached["reserved payouts beside a higher tip"] += any(
            int(its.tip) > int(call.tip) and (rival.started or 0) < ended and began < (rival.ended or ended)
            for rival, its, _ in long
        )
        if began - turn > PAYOUT_START_BLOCKS:
            yield f"{life.signed.id} could have begun in block {turn}, and began in {began}"
        if ended - began > -(-life.units * PAYOUT_BLOCKS // PAYOUT_UNITS):
            yield f"{life.signed.id} took blocks {began} to {ended} for {life.units} units"
