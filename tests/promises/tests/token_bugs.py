"""Bugs in tokens."""

from functools import partial

import planting
from planting import last_outcome

from promisecheck import api
from promisecheck import record as rec
from promisecheck.model import Life, Model
from promisecheck.tokens import PAY, TOKENS
from promisecheck.wire import u128

caught_by = partial(planting.caught_by, record="tokens")
EXACT = "token_balances_and_supplies_are_exact"


def payouts(model: Model, status: api.TxStatus) -> list[tuple[Life, api.Call]]:
    actions = (
        (life, life.signed.transaction.action) for life in model.lives.values() if life.status == status
    )
    return [(life, call) for life, call in actions if isinstance(call, api.Call) and call.method == PAY]


def reads_during(model: Model, life: Life, token: str) -> list[rec.TokenRead]:
    heights = range(life.started or 0, life.ended or 0)
    return [it for it in model.record.all(rec.TokenRead) if it.token == token and it.reply.height in heights]


@caught_by(EXACT)
def holders_are_paid_before_the_last_step(model: Model) -> None:
    for life, call in payouts(model, "succeeded"):
        for read in (it for it in reads_during(model, life, call.contract) if it.holder):
            read.reply.balance = str(model.tokens.of(read.token).at(read.holder or "", life.ended or 0))


@caught_by(EXACT)
def attached_tokens_leave_the_supply(model: Model) -> None:
    for life, call in payouts(model, "succeeded"):
        if attached := call.tokens:
            for read in (it for it in reads_during(model, life, attached.token) if it.reply.supply):
                read.reply.supply = str(int(read.reply.supply or 0) - int(attached.amount))


@caught_by(TOKENS)
def a_failed_payout_lands(model: Model) -> None:
    # One that was cancelled could have succeeded, and then it is the cancel that is wrong.
    life = next(life for life, _ in payouts(model, "failed") if not life.cancelled)
    last_outcome(model, life)[1].status = "succeeded"


@caught_by("outputs_match_one_piece")
def a_payout_lists_a_balance_that_changed_meanwhile(model: Model) -> None:
    paid = {life.signed.id for life, _ in payouts(model, "succeeded")}
    info = next(
        it.reply for it in model.record.all(rec.Lookup) if it.id in paid and it.reply and it.reply.output
    )
    output = bytes.fromhex(info.output or "")
    info.output = (output[:16] + u128(int.from_bytes(output[16:], "little") + 1)).hex()


@caught_by("transfers_and_cancels_follow_the_rules")
def a_holder_overdraws(model: Model) -> None:
    failed = (it for it in model.lives.values() if it.status == "failed")
    life = next(it for it in failed if isinstance(it.signed.transaction.action, api.TransferToken))
    last_outcome(model, life)[1].status = "succeeded"
