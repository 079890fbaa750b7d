"""What holds when nodes sleep, are lost, or come back with old disks."""

from .. import api
from .. import record as rec
from ..model import Model
from .finality import Highest, HistoryStarts, final_at_each_node, said_to_be_final
from .registry import Evidence, check
from .statuses import acknowledgements, unknown

RELIEF_S = 30
"""The docs say that refusing ends with its cause, and give no time. This is the clients' patience."""
STANDBY_MS = 2000
"""What reaches a block sooner than this after its node's end had probably left in a batch."""


def confirmed_anywhere(model: Model) -> Highest:
    said = said_to_be_final(model.record)
    said += [
        (read, read.reply.confirmed.height)
        for read in model.record.all(rec.StatusRead)
        if read.reply.confirmed
    ]
    return Highest(sorted(said, key=lambda pair: pair[0].answered))


@check
def current_answers_are_fresh(model: Model) -> Evidence:
    """Unless it says `stale`, an answer lacks nothing that was known a window before the question.

    A final block counts as known once a majority of the producers have shown it.
    """
    window, count = model.setup.genesis.params.window_s, len(model.setup.genesis.producers)
    confirmed, finals = confirmed_anywhere(model), final_at_each_node(model)
    producers = {read.node for read in model.record.all(rec.StatusRead) if read.reply.producer is not None}
    pauses = [fault for fault in model.record.all(rec.Fault) if fault.kind == "long pause"]

    def known(at: api.Level, time: float) -> int:
        if at == "confirmed":
            return confirmed.before(time)
        heights = sorted((finals[node].before(time) for node in producers), reverse=True)
        return heights[count // 2] if len(heights) > count // 2 else 0

    for read in model.record.entries:
        claims: dict[api.Level, int] = {}
        if isinstance(read, rec.StatusRead) and read.reply.ready:
            claims = {"confirmed": read.reply.confirmed_height, "final": read.reply.final_height}
        elif isinstance(read, rec.StateRead) and not read.reply.stale:
            claims = {read.at: read.reply.height}
        if not isinstance(read, rec.Exchange):
            continue
        model.reached["questions that waited for a paused node"] += any(
            read.node in pause.nodes and window < read.asked - pause.time < 2 * window for pause in pauses
        )
        for at, height in claims.items():
            if height < (due := known(at, read.asked - window)):
                yield f"node {read.node} at {read.asked:.2f} s was current at {at} {height}, not {due}"


@check
def nothing_is_denied_from_an_old_state(model: Model) -> Evidence:
    """No node calls unknown what blocks settled a window ago, expired what landed, a funded key poor, or a
    member's key a stranger's."""
    record, window, confirmed = model.record, model.setup.genesis.params.window_s, confirmed_anywhere(model)
    starts = HistoryStarts(model)
    for read, id in unknown(model):
        life = model.lives.get(id)
        is_old = life and life.held <= confirmed.before(read.asked - window)
        if life and is_old and (life.ended or model.height) >= starts.so_far(read):
            yield f"node {read.node} at {read.asked:.2f} s did not know {id}, which block {life.held} holds"
    for read in record.all(rec.Verdicts):
        for verdict in read.reply.transactions:
            sender = record.signed[verdict.id].transaction.sender
            if verdict.code == "expired" and model.statuses.at(verdict.id, model.height) == "succeeded":
                yield f"node {read.node} at {read.asked:.2f} s called {verdict.id} expired, but it landed"
            if verdict.code == "denied":
                since = confirmed.before(read.asked - window)
                heights = range(since, confirmed.before(read.answered + window) + 2)
                if all(model.may_sign(record.signed[verdict.id].transaction, height) for height in heights):
                    yield f"node {read.node} at {read.asked:.2f} s denied a key that block {since} has"
            if verdict.code == "cannot_pay" and sender != model.setup.poor:
                height = confirmed.before(read.asked)
                if model.balances.at(sender, height):
                    yield f"node {read.node} at {read.asked:.2f} s found no money that block {height} has"


def lost_orphans(model: Model, stopped_cleanly: bool, case: str) -> Evidence:
    for loss in model.record.all(rec.Orphaned):
        if loss.stopped_cleanly == stopped_cleanly:
            lives = (model.lives[id] for id in loss.ids if id in model.lives)
            model.reached[case] += sum(
                model.blocks[life.held].block.time > loss.time_ms + STANDBY_MS for life in lives
            )
            if lost := [id for id in loss.ids if id not in model.statuses.changes]:
                yield f"{len(lost)} of {len(loss.ids)} were lost with node {loss.node}, such as {lost[0]}"


@check
def accepted_calls_outlive_their_node(model: Model) -> Evidence:
    return lost_orphans(model, False, "calls that outlived their node")


@check
def a_clean_stop_hands_over(model: Model) -> Evidence:
    return lost_orphans(model, True, "transactions handed over by a clean stop")


@check
def undone_blocks_give_transactions_back(model: Model) -> Evidence:
    """Whatever a node with a lasting disk has shown in a block, even an undone one, reaches a final block."""
    acknowledged = {id for id, _ in acknowledgements(model.record)}
    rescued = set()
    for read in model.whole_record.all(rec.Lookup):
        if (info := read.reply) and info.status != "pending" and read.node not in model.setup.doomed:
            if info.id not in model.statuses.changes and info.height <= model.height:
                yield f"node {read.node} showed {info.id} in block {info.height}, but no final block holds it"
            elif model.statuses.at(info.id, info.height) == "pending" and info.id not in acknowledged:
                rescued.add(info.id)
    model.reached["transactions that only an undone block held"] = len(rescued)


@check
def cancels_are_certain(model: Model) -> Evidence:
    for cancel in model.record.all(rec.Cancelled):
        model.reached["cancels through another node"] += cancel.claimed
        if cancel.claimed and cancel.paid:
            yield f"`cancel --nonce` succeeded through node {cancel.node}, and the transfer was made"
    for id, life in model.lives.items():
        transaction = life.signed.transaction
        if isinstance(transaction.action, api.Cancel) and life.status == "failed":
            target, height = model.nonces.get((transaction.sender, transaction.action.nonce), (id, 0))
            if height == life.held:
                yield f"block {height}: the cancel {id} lost to {target}, which came in the same block"


@check
def clients_tell_the_truth(model: Model) -> Evidence:
    for it in model.record.all(rec.Paid):
        model.reached[f"payments by the {it.client} client: {it.said}"] += 1
        slowest = f"seconds of the {it.client} client's longest wait"
        model.reached[slowest] = max(model.reached[slowest], round(it.took_s))
        if it.balance not in {"succeeded": [it.amount], "unknown": [0, it.amount]}.get(it.said, [0]):
            yield f"the {it.client} client said {it.said} of {it.amount}, and {it.payee} has {it.balance}"


@check
def every_node_serves_every_final_block(model: Model) -> Evidence:
    for end in model.record.all(rec.Unserved):
        if end.heights:
            yield f"node {end.node} lacks {len(end.heights)} blocks, {end.heights[0]} to {end.heights[-1]}"


@check
def a_backup_restores_what_it_promised(model: Model) -> Evidence:
    """That the blocks are the same, and that the chain goes on rightly from them, the other checks show."""
    for it in model.record.all(rec.Restored):
        if it.height < max(it.promised, it.shown):
            yield f"the backup ends at {it.height}. Its metric showed {it.promised}, its node {it.shown}"
        spanning = (life for life in model.lives.values() if life.held <= it.height < (life.ended or 0))
        model.reached["calls that outlasted a restore"] = sum(1 for _ in spanning)


@check
def an_overload_ends_with_its_cause(model: Model) -> Evidence:
    verdicts = (each for read in model.record.all(rec.Verdicts) for each in read.reply.transactions)
    model.reached["refusals as busy"] = sum(each.code == "busy" for each in verdicts)
    model.reached["refusals as busy"] += sum(len(it.ids) for it in model.record.all(rec.Offered) if it.busy)
    for relief in model.record.all(rec.Relieved):
        slowest = "seconds until an overload was over"
        model.reached[slowest] = max(model.reached[slowest], round(relief.after_s))
        if relief.after_s > RELIEF_S:
            yield f"no transfer through node {relief.node} was final {relief.after_s:.0f} s after an overload"
