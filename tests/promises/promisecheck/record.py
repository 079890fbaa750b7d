"""The record: one JSON line for each thing that a client sent or got back.

It is all that passes from the recorder to the checks. Times are seconds on the recorder's own clock.
"""

import contextlib
import gzip
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from . import api

UNLIMITED = 0
"""The `max_units` of a simulated call that may run to its end."""


class Member(Struct, frozen=True, array_like=True):
    id: str
    address: str
    shares: int


class Treasury(Struct):
    """As `treasury create` left it, with the funder as its one officer."""

    fund: str
    register: str
    ballots: str
    members: list[Member]
    interfaces: dict[str, api.Interface]
    reserved: bool


class Setup(Struct, tag=True):
    """What the run is made of. Every address here is new, so its balance is 0 before `first_height`."""

    genesis: api.Genesis
    first_height: int
    nodes: list[str]
    doomed: list[int]
    """The nodes that may lose their disks, and with them what they alone acknowledged."""
    spared: list[int]
    """The followers that suffer no fault of their own, and can always reach every node that is up."""
    funder: str
    """The one sender whose balance is not known."""
    poor: str
    """The one sender that may be unable to pay."""
    treasuries: list[Treasury]


class Signed(Struct, tag=True):
    id: str
    size: int
    transaction: api.Transaction


class Archived(Struct, tag=True):
    """A final block. The lists of ids and outcomes hold only this run's; `digest` covers them all."""

    block: api.Block
    outcomes: list[api.Outcome]
    repeats: list[str]
    digest: str
    other_fees: int = 0
    """The fees of the transactions that ended here and that the recorder did not sign."""
    others_open: bool = False
    """Whether one of those is still open. No reply tells how much of its fee has changed hands."""


class Dissent(Archived):
    """A final block as a node served it, whole, when that differs from what was served before."""


class Exported(Struct, tag=True):
    """The output of `treasury export`, from a node whose history began at `first_height`."""

    node: int
    fund: str
    id: str
    csv: str
    first_height: int


class Imported(Struct, tag=True):
    """Both clerks have imported this sheet."""

    members: list[Member]


class Shared(Struct, tag=True):
    """Both clerks have ordered a dividend."""

    amount: int


class Planned(Struct, tag=True):
    """The output of `treasury dividend --dry-run` for the clerks' treasury."""

    node: int
    amount: int
    csv: str


class Earned(Struct, tag=True):
    """The balances of everyone who is in one of the clerks' sheets."""

    node: int
    balances: dict[str, int]


class Deposited(Struct, tag=True):
    fund: str
    amount: int
    memo: str


class Declared(Struct, tag=True):
    """A cooperative has ordered this dividend. The shares are those at its first approval."""

    fund: str
    id: str
    amount: int
    round_to: int
    minimum: int
    withheld_ppm: int
    shares: dict[str, int]


class Listed(Struct, tag=True):
    """A cooperative has ordered this list: each member's amount, and what is withheld and retained."""

    fund: str
    id: str
    rows: dict[str, list[int]]


class CashedOut(Struct, tag=True):
    fund: str
    member: str
    amount: int


class GivenBack(Struct, tag=True):
    """A cash-out was returned under that id, or cancelled if there is none."""

    fund: str
    reference: str
    id: str | None


class Printed(Struct, tag=True):
    node: int
    fund: str
    command: str
    id: str
    text: str


class Owned(Struct, tag=True):
    """The balance of each of a cooperative's members, by id."""

    node: int
    fund: str
    balances: dict[str, int]


class Elected(Struct, tag=True):
    """An election's rules, the shares at its first approval, each member's last vote, and its tally."""

    seats: int
    quorum: int
    by_shares: bool
    shares: dict[str, int]
    votes: dict[str, list[str]]
    result: dict[str, Any]


class Fault(Struct, tag=True):
    time: float
    kind: str
    nodes: list[int]


class Rewound(Struct, tag=True):
    """Between these times a producer voted, got its old bytes back, and joined those who had been away."""

    node: int
    began: float
    healed: float


class Changed(Struct, tag=True):
    """The operators have ordered this change. Its last approval was signed after that block."""

    epoch: int
    change: Any
    undecided_height: int
    restart: str | None = None
    """The hash of the next committee, if this is a restart."""


class Restored(Struct, tag=True):
    """The last block that `restore` gave a node from the continuous backup."""

    node: int
    height: int
    promised: int
    """What `marrowgate_backup_height` showed just before every disk was lost."""
    shown: int
    """What the backup's node had called final some seconds earlier."""


class Relieved(Struct, tag=True):
    """How long after an overload a new transfer through this node was final, or was given up."""

    node: int
    after_s: float


class Orphaned(Struct, tag=True):
    """The node acknowledged these and then lost its disk, at `time_ms`. Nobody sends them again."""

    node: int
    stopped_cleanly: bool
    time_ms: int
    ids: list[str]


class Cancelled(Struct, tag=True):
    """Whether `cancel --nonce` said that a transfer to a new address cannot happen, and whether it did."""

    node: int
    claimed: bool
    paid: bool


class Paid(Struct, tag=True):
    """What one of the project's clients said of a payment to a new address, and what that has at the end."""

    client: str
    payee: str
    said: str
    took_s: float
    amount: int
    balance: int


class Counted(Struct, tag=True):
    """So many more of a case that the run should reach, and that no check needs."""

    node: int
    what: str
    more: int


class Unserved(Struct, tag=True):
    """The final blocks that a node did not give, long after the faults had ended."""

    node: int
    heights: list[int]


class Trouble(Struct, tag=True):
    """Something that no documented behaviour explains: a malformed reply, an error 500, a node's exit."""

    node: int
    what: str


class Mishap(Struct, tag=True):
    """A part of the recorder gave up. That breaks no promise, but leaves the run incomplete."""

    what: str


class Finished(Struct, tag=True):
    """The last entry. `lagging` nodes did not show the last final block in the time allowed."""

    lagging: list[int]


class Exchange(Struct, tag=True):
    node: int
    asked: float
    answered: float


class Down(Exchange):
    """The connection was refused, so whatever answers next has started since."""


class Verdicts(Exchange):
    reply: api.Submitted


class Offered(Exchange):
    """A list that got no verdicts. Unless it was `refused` whole, the node may have taken it."""

    ids: list[str]
    refused: bool
    busy: bool = False


class StatusRead(Exchange):
    reply: api.Status


class BlockRead(Exchange):
    height: int
    digest: str
    brief_agrees: bool | None = None
    """Whether its outcomes in brief said the same, if the node gave those too."""


class StorageRead(Exchange):
    """All that a probe has stored, as of a final block."""

    probe: str
    height: int
    entries: list[tuple[str, str]]


class Streamed(Exchange):
    after: int
    """The stream's starting point, or the final height that it gave last."""
    event: api.Event


class Lookup(Exchange):
    id: str
    reply: api.TransactionInfo | None


class NonceRead(Exchange):
    sender: str
    nonce: int
    user: str | None
    """The transaction that the node names. Its status is recorded as a lookup."""


class OutcomesRead(Exchange):
    ids: list[str]
    reply: api.Outcomes


class AccountRead(Exchange):
    at: api.Level
    reply: api.Account


class BalancesRead(Exchange):
    at: api.Level
    addresses: list[str]
    reply: api.Balances


class TokenRead(Exchange):
    at: api.Level
    token: str
    holder: str | None
    """None for the supply."""
    reply: api.TokenAmount


class ProbeRead(Exchange):
    at: api.Level
    probe: str
    reply: api.View


class ViewRead(Exchange):
    at: api.Level
    contract: str
    method: str
    input: str
    reply: api.View


class ProofRead(Exchange):
    address: str
    reply: api.BalanceProof
    at: api.Level = "final"


class Simulated(Exchange):
    call: api.Call
    reply: api.Simulation


class KeysRead(Exchange):
    address: str
    reply: api.AccountKeys


class HistoryRead(Exchange):
    address: str
    reply: api.AccountHistory


class EventsRead(Exchange):
    address: str
    reply: api.ContractEvents


class Held(Exchange):
    """A request for a status with `until=final`. Its reply is recorded as a lookup."""

    id: str
    final: bool


class ChainRead(Exchange):
    reply: api.Chain


class VotesRead(Exchange):
    reply: api.DoubleVotes


StateRead = AccountRead | BalancesRead | TokenRead | ProbeRead | ViewRead | ProofRead
TransactionRead = Lookup | NonceRead | OutcomesRead
Reply = (
    Down
    | Verdicts
    | StatusRead
    | BlockRead
    | StorageRead
    | Streamed
    | TransactionRead
    | Simulated
    | VotesRead
    | ChainRead
    | KeysRead
    | HistoryRead
    | EventsRead
    | Held
    | StateRead
)
Yearly = Deposited | Declared | Listed | CashedOut | GivenBack | Printed | Owned
Clerical = Imported | Shared | Planned | Earned | Yearly | Elected
Staged = Fault | Rewound | Orphaned | Cancelled | Paid | Changed | Restored | Relieved
Report = Trouble | Counted | Unserved | Mishap | Finished
Entry = Setup | Signed | Offered | Archived | Dissent | Exported | Staged | Report | Clerical | Reply
E = TypeVar("E", bound=Entry)


class Record:
    def __init__(self, entries: Iterable[Entry]) -> None:
        self.entries = list(entries)
        self.setup = self.all(Setup)[0]
        self.signed = {signed.id: signed for signed in self.all(Signed)}

    def all(self, kind: type[E]) -> list[E]:
        return [entry for entry in self.entries if type(entry) is kind]

    @staticmethod
    def parse(lines: Iterable[bytes]) -> "Record":
        decoder: msgspec.json.Decoder[Entry] = msgspec.json.Decoder(Entry)
        return Record(map(decoder.decode, lines))

    @staticmethod
    def read(path: Path) -> "Record":
        """A recorder that was killed leaves a file without an end, which is read as far as it goes."""
        lines = []
        with gzip.open(path) as file, contextlib.suppress(EOFError):
            for line in file:
                lines.append(line)
        return Record.parse(lines)


class Writer:
    def __init__(self, path: Path) -> None:
        self.file = gzip.GzipFile(path, "wb", compresslevel=1)

    def add(self, entry: Entry) -> None:
        self.file.write(msgspec.json.encode(entry) + b"\n")

    def move_to(self, path: Path) -> None:
        """Ends this record, and begins another in a new folder."""
        self.close()
        path.parent.mkdir()
        self.file = gzip.GzipFile(path, "wb", compresslevel=1)

    def close(self) -> None:
        self.file.close()
