"""What nodes say of blocks and heights, and how they come back from faults."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise

from .. import api
from .. import record as rec
from ..model import Model
from .registry import Evidence, check

FOLLOWER_LAG_S = 30
"""Three times the 10 s after which a follower must leave an upstream that gives it nothing."""


def summaries(record: rec.Record, level: api.Level) -> Iterator[tuple[int, api.Summary]]:
    for read in record.all(rec.StatusRead):
        if summary := read.reply.final if level == "final" else read.reply.confirmed:
            yield read.node, summary
    if level == "final":
        yield from ((read.node, read.reply.certificate.block) for read in record.all(rec.ProofRead))
    yield from ((seen.node, seen.event) for seen in record.all(rec.Streamed) if seen.event.type == level)


def off_the_chain(model: Model, level: api.Level) -> Evidence:
    for node, seen in summaries(model.record, level):
        kept = model.blocks.get(seen.height)
        if kept and (seen.hash, seen.state_root) != (kept.block.hash, kept.block.state_root):
            yield f"node {node} showed {seen} as {level}, but the chain has {kept.block.hash}"


@check
def final_blocks_agree(model: Model) -> Evidence:
    yield from off_the_chain(model, "final")
    for earlier, later in pairwise(archived.block for archived in model.blocks.values()):
        if later.parent != earlier.hash:
            yield f"block {later.height} is not a child of block {earlier.height}"
    for read in model.record.all(rec.BlockRead):
        model.reached["blocks read in brief"] += read.brief_agrees is not None
        if read.brief_agrees is False:
            yield f"node {read.node} gave other outcomes for block {read.height} in brief than in full"
        if (kept := model.blocks.get(read.height)) and kept.digest != read.digest:
            others = [other for other in model.record.all(rec.Dissent) if other.digest == read.digest]
            served = others[0].outcomes if others else kept.outcomes
            added = [o for o in served if o.id in model.record.signed and o not in kept.outcomes]
            omitted = [o for o in kept.outcomes if o not in served]
            repeats = others[0].repeats if others else kept.repeats
            disputed = sorted((set(repeats) ^ set(kept.repeats)) & model.record.signed.keys())
            yield (
                f"node {read.node} differs on block {read.height}: adds {added[:3]}, omits {omitted[:3]}, "
                f"disputes the repeats {disputed[:3]}"
            )


@check
def confirmed_blocks_stay(model: Model) -> Evidence:
    return off_the_chain(model, "confirmed")


def final_heights(record: rec.Record) -> Iterator[tuple[rec.Exchange, int]]:
    for entry in record.entries:
        if isinstance(entry, rec.StatusRead) and entry.reply.ready:
            yield entry, entry.reply.final_height
        elif isinstance(entry, rec.StateRead) and entry.at == "final":
            yield entry, entry.reply.height


def said_to_be_final(record: rec.Record) -> list[tuple[rec.Exchange, int]]:
    """Every height that a node called final, in the order of the answers."""
    said = list(final_heights(record))
    said += [(seen, seen.event.height) for seen in record.all(rec.Streamed) if seen.event.type == "final"]
    said += [(read, read.height) for read in record.all(rec.BlockRead)]
    for read in record.all(rec.Lookup):
        if read.reply and read.reply.final:
            said.append((read, read.reply.ended_height or 0))
    return sorted(said, key=lambda pair: pair[0].answered)


class Highest:
    """The highest height among the answers that had arrived by a given time."""

    def __init__(self, answers: list[tuple[rec.Exchange, int]]) -> None:
        self.times = [exchange.answered for exchange, _ in answers]
        self.heights = list(accumulate((height for _, height in answers), max, initial=0))

    def before(self, time: float) -> int:
        return self.heights[bisect_left(self.times, time)]


def final_at_each_node(model: Model) -> list[Highest]:
    said = said_to_be_final(model.record)
    nodes = range(len(model.setup.nodes))
    return [Highest([pair for pair in said if pair[0].node == node]) for node in nodes]


@check
def final_never_goes_back(model: Model) -> Evidence:
    highest = final_at_each_node(model)
    for read, height in final_heights(model.record):
        if height < (before := highest[read.node].before(read.asked)):
            yield f"node {read.node} at {read.asked:.2f} s showed final height {height}, after {before}"


@check
def nodes_catch_up_before_answering(model: Model) -> Evidence:
    """One that starts in a halt may serve what it has as `stale`, but not less than it has shown before."""
    highest, down = Highest(said_to_be_final(model.record)), dict[int, float]()
    own = final_at_each_node(model)
    for entry in model.record.entries:
        if isinstance(entry, rec.Down):
            down[entry.node] = entry.asked
            continue
        if isinstance(entry, rec.StatusRead) and entry.reply.ready:
            height = entry.reply.confirmed_height
        elif isinstance(entry, rec.StateRead) and entry.at == "confirmed":
            height = entry.reply.height
            if entry.reply.stale and height >= own[entry.node].before(entry.asked):
                continue
        else:
            continue
        if (since := down.get(entry.node)) and since < entry.asked and height < highest.before(since):
            yield (
                f"node {entry.node} at {entry.asked:.2f} s answered from confirmed height {height}, "
                f"though {highest.before(since)} was final before it started"
            )


def history_starts(record: rec.Record) -> dict[int, int]:
    """The highest `first_height` that each node has shown. It may not know what ended before that."""
    starts: dict[int, int] = defaultdict(int)
    for read in record.all(rec.StatusRead):
        starts[read.node] = max(starts[read.node], read.reply.first_height)
    return starts


class HistoryStarts:
    """Where a node's history may have begun when it gave an answer."""

    def __init__(self, model: Model) -> None:
        self.doomed = model.setup.doomed
        self.seen: dict[int, list[rec.StatusRead | rec.Down]] = defaultdict(list)
        for entry in model.whole_record.entries:
            if isinstance(entry, rec.StatusRead | rec.Down):
                self.seen[entry.node].append(entry)

    def around(self, read: rec.Exchange) -> tuple[list[rec.StatusRead | rec.Down], api.Status | None]:
        seen = self.seen[read.node]
        count = bisect_left(seen, read.answered, key=lambda entry: entry.answered)
        later = (each for each in seen[count:] if each.asked > read.answered)
        return seen[:count], next((each.reply for each in later if isinstance(each, rec.StatusRead)), None)

    def unseen(self, read: rec.Exchange) -> int:
        """An archive that lost its disk can sync, and fill the gap, between two reads of its status."""
        if read.node not in self.doomed:
            return 0
        earlier, following = self.around(read)
        signs = (each for each in reversed(earlier) if isinstance(each, rec.Down) or each.reply.ready)
        return following.final_height + 1 if following and isinstance(next(signs, None), rec.Down) else 0

    def so_far(self, read: rec.Exchange) -> int:
        earlier, following = self.around(read)
        shown = [each.reply.first_height for each in earlier if isinstance(each, rec.StatusRead)]
        return max(*shown, following.first_height if following else 0, self.unseen(read))


@check
def streams_give_each_final_block_once(model: Model) -> Evidence:
    for seen in model.record.all(rec.Streamed):
        if seen.event.type == "final" and seen.event.height != seen.after + 1:
            yield f"node {seen.node} streamed final block {seen.event.height} after {seen.after}"


@check
def nobody_votes_twice(model: Model) -> Evidence:
    for read in model.record.all(rec.VotesRead):
        yield from (f"node {read.node} holds the proof {proof}" for proof in read.reply.double_votes)


@check
def nodes_behave_as_documented(model: Model) -> Evidence:
    return (f"node {trouble.node}: {trouble.what}" for trouble in model.record.all(rec.Trouble))


@check
def the_chain_recovers(model: Model) -> Evidence:
    finished = model.record.all(rec.Finished)
    if not finished:
        yield "the run did not finish"
    yield from (f"node {node} did not catch up at the end" for end in finished for node in end.lagging)
    heights = [seen.height for _, seen in summaries(model.record, "confirmed")]
    heights += [entry.reply.height for entry in model.record.entries if isinstance(entry, rec.StateRead)]
    if (highest := max(heights, default=0)) > model.height:
        yield f"a reply described block {highest}, but final blocks were served only up to {model.height}"


@check
def followers_keep_up(model: Model) -> Evidence:
    highest = Highest(said_to_be_final(model.record))
    for read in model.record.all(rec.StatusRead):
        if read.node in model.setup.spared:
            model.reached["answers of a spared follower"] += 1
            if read.reply.final_height < (height := highest.before(read.asked - FOLLOWER_LAG_S)):
                yield f"node {read.node} at {read.asked:.2f} s still lacks the final block {height}"
