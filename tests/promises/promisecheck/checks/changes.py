"""Changes of the producers and the parameters."""

from .. import abi, api
from .. import record as rec
from ..model import Model
from .registry import Evidence, check


def seats(model: Model, changes: list[api.Change]) -> dict[int, str]:
    keys = {id: producer.key for id, producer in enumerate(model.setup.genesis.producers)}
    given = len(keys)
    for change in (each.change for each in changes):
        if "add_producer" in change:
            keys[given], given = change["add_producer"]["key"], given + 1
        keys = {id: key for id, key in keys.items() if key != change.get("remove_producer")}
        keys = {id: key for id, key in keys.items() if id not in change.get("restart", ())}
    return keys


@check
def the_chain_changes_as_a_quorum_ordered(model: Model) -> Evidence:
    orders, made = (
        {it.epoch: it for it in model.record.all(rec.Changed)},
        {it.epoch: it for it in model.changes},
    )
    for epoch in orders.keys() | made.keys():
        order, change = orders.get(epoch), made.get(epoch)
        if not order or not change or not abi.agrees(change.change, order.change):
            yield f"epoch {epoch} began with {change}, but the operators ordered {order}"
        elif (change.first_height or 0) <= order.undecided_height + 1:
            yield f"{change} took effect before its last approval, which followed {order.undecided_height}"
        elif order.restart:
            model.reached["emergency restarts"] += 1
        else:
            model.reached["changes of the " + ("price" if "params" in change.change else "producers")] += 1
    for read in model.record.all(rec.ChainRead):
        chain = read.reply
        # A change takes effect once the block before its first is final.
        height = chain.height + any(
            it.first_height == chain.height + 1 for it in model.changes[: chain.epoch]
        )
        due = [change for change in model.changes if (change.first_height or 0) <= height]
        shown = {seat.id: seat.key for seat in chain.producers}, int(chain.params.unit_price)
        if chain.changes[: chain.epoch] != due or shown != (seats(model, due), model.price_at(height)):
            yield f"node {read.node} shows {chain}, after the changes {due}"


@check
def only_seated_producers_make_blocks(model: Model) -> Evidence:
    founders = seats(model, [])
    for height, archived in model.blocks.items():
        due = [change for change in model.changes if (change.first_height or 0) <= height]
        model.reached["blocks of a new producer"] += archived.block.producer not in founders
        if archived.block.producer not in seats(model, due):
            yield f"producer {archived.block.producer} made block {height}, and had no seat"
