"""Tokens. A payout returns its supply and the sum of its holders, for `outputs_match_one_piece`."""

from .. import record as rec
from ..model import Model
from ..tokens import TOKENS
from .registry import Evidence, check, noted_by_the_model

noted_by_the_model(TOKENS)


@check
def token_balances_and_supplies_are_exact(model: Model) -> Evidence:
    for read in model.record.all(rec.TokenRead):
        height, tokens = read.reply.height, model.tokens
        if read.holder:
            shown, expected = read.reply.balance, tokens.of(read.token).at(read.holder, height)
        else:
            shown, expected = read.reply.supply, tokens.supplies.at(read.token, height)
        model.reached["token reads"] += 1
        if height <= model.height and shown != str(expected):
            what = read.holder or "the supply"
            yield f"node {read.node} at height {height}: {what} has {shown} of {read.token}, not {expected}"
