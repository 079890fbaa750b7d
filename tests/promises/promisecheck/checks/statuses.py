"""What nodes say of transactions: verdicts, statuses, and that what was acknowledged is kept."""

from collections.abc import Iterator

from .. import api
from .. import record as rec
from ..model import Model
from .finality import Highest, HistoryStarts, final_at_each_node, history_starts, said_to_be_final
from .registry import Evidence, check

UNFINAL_BLOCKS = 5
"""How far beyond the last final block a node may have looked."""


def acknowledgements(record: rec.Record) -> dict[tuple[str, int], float]:
    """When each node with a lasting disk first acknowledged each transaction."""
    times: dict[tuple[str, int], float] = {}
    for read in record.all(rec.Verdicts):
        for verdict in read.reply.transactions:
            if verdict.verdict in ("accepted", "known") and read.node not in record.setup.doomed:
                times.setdefault((verdict.id, read.node), read.answered)
    return times


@check
def acknowledged_transactions_end(model: Model) -> Evidence:
    times = acknowledgements(model.record)
    producers = {read.node for read in model.record.all(rec.StatusRead) if read.reply.producer is not None}
    sent = (read for read in model.record.all(rec.Verdicts) if read.node in producers)
    forwarded = {id for id, _ in times} - {verdict.id for read in sent for verdict in read.reply.transactions}
    model.reached["transactions that only followers acknowledged"] = len(forwarded)
    for (id, node), time in times.items():
        if id not in model.statuses.changes:
            transaction = model.record.signed[id].transaction
            yield f"node {node} acknowledged {id} at {time:.2f} s, but no final block holds it: {transaction}"


@check
def nodes_remember_what_they_acknowledged(model: Model) -> Evidence:
    times = acknowledgements(model.record)
    synced = {
        node for node, first in history_starts(model.record).items() if first > model.setup.first_height
    }
    for read in model.record.all(rec.Lookup):
        time = times.get((read.id, read.node))
        if read.reply is None and time and time < read.asked and read.node not in synced:
            yield f"node {read.node} acknowledged {read.id} at {time:.2f} s, but not at {read.asked:.2f} s"


def could_be_denied(model: Model, transaction: api.Transaction, first: int, last: int) -> bool:
    """A claim's one-time key is never the account's, so its refusal is not judged."""
    heights = range(first, last + UNFINAL_BLOCKS)
    return bool(transaction.key) and not all(model.may_sign(transaction, it) for it in heights)


@check
def refusals_have_cause(model: Model) -> Evidence:
    starts, final = history_starts(model.record), final_at_each_node(model)
    gaps, anywhere = HistoryStarts(model), Highest(said_to_be_final(model.record))
    for read in model.record.all(rec.Verdicts):
        seen = final[read.node].before(read.asked)
        for verdict in read.reply.transactions:
            transaction = model.record.signed[verdict.id].transaction
            winner, used_at = model.nonces.get((transaction.sender, transaction.nonce), (verdict.id, 0))
            unfunded = transaction.sender != model.setup.funder and not model.balances.at(
                transaction.sender, seen
            )
            unfunded |= model.tokens.lacks(seen, transaction)
            possible = {
                None: True,
                "busy": True,
                "not_ready": True,
                "in_doubt": verdict.verdict == "unknown",
                "nonce_used": winner != verdict.id,
                "history_unavailable": verdict.code == "history_unavailable"
                and 0 < used_at < max(starts[read.node], gaps.unseen(read)),
                "denied": verdict.code == "denied"
                and could_be_denied(model, transaction, seen, anywhere.before(read.answered)),
                "expired": transaction.expires is not None,
                "bad_request": model.tokens.strands(transaction.action),
                "cannot_pay": transaction.sender == model.setup.poor or unfunded,
            }
            if not possible.get(verdict.code):
                yield f"node {read.node} at {read.asked:.2f} s refused {verdict.id} as {verdict.code}"


@check
def refused_transactions_never_land(model: Model) -> Evidence:
    """Most transfers are tried only once, so nothing but a node that refused one can have passed it on."""
    tries = [(id, read.refused) for read in model.whole_record.all(rec.Offered) for id in read.ids]
    for read in model.whole_record.all(rec.Verdicts):
        tries += [(each.id, each.verdict == "refused") for each in read.reply.transactions]
    always_refused = {id for id, _ in tries} - {id for id, refused in tries if not refused}
    model.reached["transactions that were only ever refused"] = len(always_refused)
    restored = max((it.height for it in model.whole_record.all(rec.Restored)), default=0)
    for id in sorted(always_refused & model.statuses.changes.keys()):
        # What had failed before a restore may be refused afterwards. Its first try is in the earlier record.
        held = [at for at, status in model.statuses.changes[id] if at > restored or status != "failed"]
        if held:
            yield f"every node refused {id}, but block {held[0]} holds it"


def called_pending(model: Model) -> Iterator[tuple[rec.Exchange, str]]:
    for read in model.record.all(rec.Lookup):
        if read.reply and read.reply.status == "pending":
            yield read, read.id
    for many in model.record.all(rec.OutcomesRead):
        yield from ((many, told.id) for told in many.reply.outcomes if told and told.status == "pending")


@check
def pending_is_true(model: Model) -> Evidence:
    """What a node calls pending is in none of its final blocks, and reaches a block if its disk lasts."""
    final = final_at_each_node(model)
    for read, id in called_pending(model):
        life, height = model.lives.get(id), final[read.node].before(read.asked)
        if life and life.held <= height:
            yield f"node {read.node} had block {height}, but called {id} of block {life.held} pending"
        elif id not in model.statuses.changes and read.node not in model.setup.doomed:
            yield f"node {read.node} at {read.asked:.2f} s called {id} pending, but no final block holds it"


def lost_at(model: Model, info: api.TransactionInfo, first_height: int) -> int:
    """The first block that held a loser. A node that may lack that block may name a later one that did."""
    held = model.repeats[info.id]
    excused = held[0] < first_height and info.ended_height in held
    return min(info.ended_height or 0, info.height) if excused else held[0]


def expected_status(model: Model, info: api.TransactionInfo, first_height: int) -> dict[str, object]:
    """The fields of a status that the chain fixes at its height."""
    transaction, status = model.record.signed[info.id].transaction, model.statuses.at(info.id, info.height)
    # The loser of a nonce stays pending until a block holds it too.
    if status not in api.ENDED:
        return {"status": status, "final": False, "ended_height": None}
    if denied := model.denied.get(info.id):
        return {"status": "failed", "ended_height": denied.ended, "fee": str(denied.paid)}
    winner, won_at = model.nonces[transaction.sender, transaction.nonce]
    if loser := model.losers.get(info.id):
        paid = {"units": loser.size_units, "fee": str(loser.paid), "refund": "0", "started_height": None}
        # A node that lacks the winner's block cannot name it.
        named = {"winner": winner} if won_at >= first_height else {}
        return {"status": "failed", "ended_height": loser.ended, "code": "nonce_used", **paid, **named}
    if winner != info.id:
        unpaid = {"units": 0, "fee": "0", "refund": "0", "started_height": None}
        cause = {"code": "nonce_used", "winner": winner}
        return {"status": "failed", "ended_height": lost_at(model, info, first_height), **unpaid, **cause}
    life = model.lives[info.id]
    money = {"units": life.units, "fee": str(life.paid), "refund": str(life.refund)}
    money |= {"payer": life.payer} if life.payer else {}
    started = {"started_height": life.started} if life.started else {}
    return {"status": status, "ended_height": life.ended, **money, **started}


@check
def statuses_never_contradict(model: Model) -> Evidence:
    """Saying `final` too early is a claim about the final height, which `final_never_goes_back` checks."""
    starts, final = history_starts(model.record), final_at_each_node(model)
    for read in model.record.all(rec.Lookup):
        if (info := read.reply) and info.height <= model.height:
            fields = expected_status(model, info, starts[read.node])
            if info.ended_height and info.ended_height <= final[read.node].before(read.asked):
                fields["final"] = True
            for name, expected in fields.items():
                if getattr(info.failure if name in ("code", "winner") else info, name, None) != expected:
                    yield f"node {read.node} at {read.asked:.2f} s: {name} should be {expected} in {info}"
                    break
    for many in model.record.all(rec.OutcomesRead):
        for id, told in zip(many.ids, many.reply.outcomes, strict=True):
            status = model.statuses.at(id, many.reply.height)
            life = model.lives.get(id) or model.losers.get(id) or model.denied.get(id)
            if told and many.reply.height <= model.height:
                paid = (life.paid if life else 0) if status in api.ENDED else int(told.fee)
                if (told.id, told.status, int(told.fee)) != (id, status, paid):
                    yield f"node {many.node} at height {many.reply.height}: {id} is {status}, not {told}"


@check
def outputs_match_one_piece(model: Model) -> Evidence:
    for read in model.record.all(rec.Lookup):
        info, life = read.reply, model.lives.get(read.id)
        if info and info.status == "succeeded" and life and life.output:
            model.reached["outputs compared"] += 1
            if info.output != life.output:
                yield f"node {read.node}: {info.id} returned {info.output}, not {life.output}"


def unknown(model: Model) -> Iterator[tuple[rec.Exchange, str]]:
    """What a node said that it did not know, when asked by id, by nonce or among others."""
    yield from ((read, read.id) for read in model.record.all(rec.Lookup) if not read.reply)
    for read in model.record.all(rec.NonceRead):
        if not read.user and (used := model.nonces.get((read.sender, read.nonce))):
            yield read, used[0]
    for many in model.record.all(rec.OutcomesRead):
        yield from ((many, id) for id, told in zip(many.ids, many.reply.outcomes, strict=True) if not told)


@check
def nodes_know_what_their_blocks_hold(model: Model) -> Evidence:
    """That includes a call that began before the node's history, and had not ended by then."""
    starts, final = history_starts(model.record), final_at_each_node(model)
    gaps = HistoryStarts(model)
    for read, id in unknown(model):
        life, height = model.lives.get(id), final[read.node].before(read.asked)
        is_due = life and life.held <= height
        if is_due and life and life.ended and life.ended >= max(starts[read.node], gaps.unseen(read)):
            yield f"node {read.node} had block {height}, but a {type(read).__name__} missed {id}"


@check
def nonces_name_their_user(model: Model) -> Evidence:
    for read in model.record.all(rec.NonceRead):
        winner, _ = model.nonces.get((read.sender, read.nonce), (None, 0))
        if read.user and read.user != winner:
            yield f"node {read.node} says that {read.user} used the nonce that {winner} used"


@check
def waiting_calls_know_their_place(model: Model) -> Evidence:
    for read in model.record.all(rec.Lookup):
        if (info := read.reply) and (place := model.places.get((info.id, info.height))):
            model.reached["places in line compared"] += 1
            if info.waiting != place:
                yield f"node {read.node} at height {info.height}: {info.id} is {info.waiting}, not {place}"
