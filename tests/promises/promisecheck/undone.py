"""The one case in which an answer may turn out false: an old disk with no sign, among an odd number.

The docs then promise only what is final. From that fault until a node shows a new final block, its other
answers are left out of the checks. What it called final is still compared.
"""

from msgspec.structs import replace

from . import record as rec


def spans(record: rec.Record) -> list[tuple[rec.Rewound, int, dict[int, float]]]:
    """Each such fault, the highest block in it, and when each node had left that behind."""
    if len(record.setup.genesis.producers) % 2 == 0:
        return []
    statuses, found = record.all(rec.StatusRead), []
    for fault in record.all(rec.Rewound):
        top = max(read.reply.confirmed_height for read in statuses if read.answered <= fault.healed)
        past = (read for read in reversed(statuses) if read.reply.final_height > top)
        found.append((fault, top, {read.node: read.answered for read in past}))
    return found


def what_holds(entry: rec.Exchange, is_rewound: bool) -> rec.Exchange | None:
    if isinstance(entry, rec.StatusRead):
        return replace(entry, reply=replace(entry.reply, ready=False, confirmed=None))
    if isinstance(entry, rec.StateRead):
        holds = entry.at == "final" and not is_rewound
        return replace(entry, reply=replace(entry.reply, stale=True)) if holds else None
    if isinstance(entry, rec.Streamed):
        return entry if entry.event.type == "final" else None
    if isinstance(entry, rec.Lookup):
        return entry if entry.reply and entry.reply.final else None
    if isinstance(entry, rec.Verdicts):
        sure = [each for each in entry.reply.transactions if each.code not in ("cannot_pay", "nonce_used")]
        return replace(entry, reply=replace(entry.reply, transactions=sure))
    return None if isinstance(entry, rec.NonceRead | rec.OutcomesRead) else entry


def without_forgotten_votes(read: rec.VotesRead, voter: int, top: int) -> rec.VotesRead:
    proofs = ((proof, proof["first"]) for proof in read.reply.double_votes)
    rest = [proof for proof, vote in proofs if vote["voter"] != voter or vote["block"]["height"] > top + 1]
    return replace(read, reply=replace(read.reply, double_votes=rest))


def without_undone_answers(record: rec.Record) -> rec.Record:
    for fault, top, ends in spans(record):
        entries: list[rec.Entry] = []
        for entry in record.entries:
            if isinstance(entry, rec.VotesRead) and entry.answered > fault.began:
                entry = without_forgotten_votes(entry, fault.node, top)
            if not isinstance(entry, rec.Exchange) or not (
                fault.began <= entry.answered and entry.asked < ends.get(entry.node, fault.healed)
            ):
                entries.append(entry)
            elif isinstance(kept := what_holds(entry, entry.node == fault.node), rec.Reply):
                entries.append(kept)
        record = rec.Record(entries)
    return record
