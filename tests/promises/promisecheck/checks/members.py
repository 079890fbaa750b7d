"""Members' keys, and what is served in pages or after a wait: histories, events and held statuses."""

from collections import Counter, defaultdict

from .. import api
from .. import record as rec
from ..model import CALLEES, KEYS, MEMORY, UPGRADES, Model
from .finality import final_at_each_node
from .ledger import balance_reads
from .registry import Evidence, check, noted_by_the_model

HELD_SLACK_S = 2
"""For a busy machine. A reply that waits out its whole hold is later than this."""

for name in (KEYS, CALLEES, MEMORY, UPGRADES):
    noted_by_the_model(name)


@check
def an_accounts_keys_are_shown(model: Model) -> Evidence:
    for read in model.record.all(rec.KeysRead):
        height, keys = read.reply.height, model.keys.at(read.address, read.reply.height)
        if height <= model.height and set(read.reply.keys) != keys:
            yield f"node {read.node} at {height}: {read.address} has {read.reply.keys}, not {set(keys)}"


@check
def a_history_has_every_change_once(model: Model) -> Evidence:
    """Each page goes on from the cursor of the one before it, which another node gave."""
    shown: dict[str, Counter[tuple[int, str | None]]] = defaultdict(Counter)
    whole: dict[str, int] = defaultdict(int)
    latest: dict[str, int] = defaultdict(int)
    for read in model.record.all(rec.HistoryRead):
        for entry in read.reply.entries:
            shown[read.address][entry.height, entry.transaction] += int(entry.amount)
            if entry.height < latest[read.address] or entry.height <= whole[read.address]:
                yield f"node {read.node} gave {read.address} the entry {entry} out of order"
            latest[read.address] = entry.height
            if entry.reason == "transfer" and (signed := model.record.signed.get(entry.transaction or "")):
                sender, action = signed.transaction.sender, signed.transaction.action
                assert isinstance(action, api.Transfer)
                other = action.to if sender == read.address else sender
                if (entry.memo, entry.counterparty) != (action.memo, other):
                    yield f"node {read.node} shows {entry} for {action} from {sender}"
        if not read.reply.more:
            whole[read.address] = max(whole[read.address], read.reply.height)
    fee_account = model.setup.genesis.fee_account
    income = shown.pop(fee_account, Counter())
    balances = {height: it for _, height, address, it in balance_reads(model) if address == fee_account}
    for height in (it for it in balances if it <= whole[fee_account]):
        if (total := sum(amount for (at, _), amount in income.items() if at <= height)) != balances[height]:
            yield f"the fee account's history adds up to {total} at {height}, not {balances[height]}"
    for address, entries in shown.items():
        ends = ((model.statuses.changes[id][-1], id, amount) for id, amount in model.moves[address].items())
        due = {(height, id): amount for (height, status), id, amount in ends if status in api.ENDED}
        model.reached["entries of histories"] += len(entries)
        for height, id in {
            *entries,
            *(key for key in due if key[0] <= max(whole[address], latest[address] - 1)),
        }:
            if height <= model.height and entries[height, id] != (amount := due.get((height, id or ""), 0)):
                yield f"the history of {address} has {entries[height, id]} for {id} in {height}, not {amount}"


@check
def events_are_listed_once_and_in_order(model: Model) -> Evidence:
    """Those of `spread` are also what its large memory held after it had been frozen."""
    count = Counter[str]()
    for read in model.record.all(rec.EventsRead):
        rest, shown = model.events[read.address][count[read.address] :], read.reply.events
        count[read.address] += len(shown)
        model.reached["events"] += len(shown)
        lacks = not read.reply.more and any(it.height <= read.reply.height for it in rest[len(shown) :][:1])
        if read.reply.height <= model.height and (shown != rest[: len(shown)] or lacks):
            yield f"node {read.node} lists {len(shown)} events from {shown[:1]}, where {rest[:1]} is next"


@check
def a_held_status_comes_at_once(model: Model) -> Evidence:
    final = final_at_each_node(model)
    for held in model.record.all(rec.Held):
        life = model.lives.get(held.id)
        model.reached["statuses held until final"] += held.final
        if life and life.ended and held.answered - held.asked > HELD_SLACK_S:
            # Only a later question that was answered sooner shows that the recorder itself was not stalled.
            others = (it for it in model.record.all(rec.StatusRead) if it.node == held.node)
            passed = max((it.asked for it in others if it.answered < held.answered), default=0)
            known = final[held.node].before(passed - HELD_SLACK_S)
            if life.ended <= known:
                yield f"node {held.node} held {held.id} for over {HELD_SLACK_S} s after its block was final"
