"""The JSON of the HTTP API, as `/openapi.json` gives it. Fields that no check reads are left out."""

from typing import Any, Literal

from msgspec import Struct

Level = Literal["confirmed", "final"]
TxStatus = Literal["pending", "waiting", "running", "succeeded", "failed"]
ENDED = ("succeeded", "failed")


class Transfer(Struct, tag="transfer", omit_defaults=True):
    to: str
    amount: str
    memo: str | None = None


class TransferToken(Struct, tag="transfer_token"):
    to: str
    token: str
    amount: str


class Tokens(Struct):
    token: str
    amount: str


class Deploy(Struct, tag="deploy", omit_defaults=True):
    code: str
    reads: list[str]
    upgradable: bool = False


class Call(Struct, tag="call", omit_defaults=True):
    contract: str
    method: str
    input: str
    value: str
    max_units: int
    tip: str
    max_memory_mib: int | None = None
    tokens: Tokens | None = None


class Upgrade(Call, tag="upgrade", kw_only=True):
    replaces: str = ""
    code: str = ""


class Keys(Struct, tag="keys"):
    change: dict[str, Any]


class Guard(Struct, tag="guard"):
    motion: dict[str, Any]
    approval: int


class Cancel(Struct, tag="cancel"):
    nonce: int


Action = Transfer | TransferToken | Deploy | Call | Upgrade | Cancel | Keys | Guard


class Basis(Struct):
    turn: int
    term: int
    version: int


class Code(Struct):
    height: int
    code_hash: str


class OrderTerms(Struct):
    height: int
    basis: Basis | None
    expires: int | None


class Transaction(Struct, omit_defaults=True):
    chain: str
    sender: str
    nonce: int
    expires: int | None
    action: Action
    signature: str
    key: str | None = None
    basis: Basis | None = None


class Params(Struct):
    block_time_ms: int
    block_units: int
    step_units: int
    max_live: int
    step_gap_blocks: int
    ordinary_units: int
    max_memory_bytes: int
    unit_price: str
    decimals: int
    final_quorum: int | None

    @property
    def window_s(self) -> float:
        """How old a node's knowledge may be while it calls itself current."""
        return max(3.0, 3 * self.block_time_ms / 1000)


class Producer(Struct):
    name: str
    key: str


class Allocation(Struct):
    address: str
    balance: str


class Genesis(Struct):
    name: str
    time: int
    params: Params
    fee_account: str
    producers: list[Producer]
    allocations: list[Allocation]
    rules: int | None = None


class GenesisInfo(Struct):
    chain: str
    genesis: Genesis


class Seat(Struct):
    id: int
    key: str


class Change(Struct):
    epoch: int
    change: dict[str, Any]
    first_height: int | None = None
    declares_loss: bool = False


class Chain(Struct):
    height: int
    epoch: int
    params: Params
    producers: list[Seat]
    final_quorum: int
    changes: list[Change]
    rules: int = 0


class Summary(Struct):
    height: int
    hash: str
    state_root: str


class Status(Struct):
    ready: bool
    confirmed_height: int
    final_height: int
    first_height: int
    producer: int | None = None
    confirmed: Summary | None = None
    final: Summary | None = None


class Event(Summary):
    type: Level


class Continuation(Struct):
    computation: str
    step: int
    units: int
    before: str
    after: str | None


class Block(Summary):
    parent: str
    time: int
    producer: int
    transactions: list[str]
    parked: list[str]
    continuations: list[Continuation]


class Outcome(Struct):
    id: str
    status: TxStatus
    units: int
    fee: str


class BlockOutcomes(Struct):
    outcomes: list[Outcome]
    repeats: list[str]


class Verdict(Struct):
    id: str
    verdict: Literal["accepted", "known", "refused", "unknown"]
    code: str | None = None


class Submitted(Struct):
    transactions: list[Verdict]


class Failure(Struct):
    code: str
    winner: str | None = None


class Waiting(Struct):
    place: int
    behind: str | None = None


class TransactionInfo(Outcome):
    height: int
    final: bool
    refund: str
    started_height: int | None = None
    ended_height: int | None = None
    contract: str | None = None
    output: str | None = None
    waiting: Waiting | None = None
    failure: Failure | None = None
    payer: str | None = None


class Outcomes(Struct):
    height: int
    outcomes: list[Outcome | None]


class Account(Struct):
    height: int
    address: str
    balance: str
    locked: bool
    stale: bool = False


class TokenAmount(Struct):
    """A token's supply, or one holder's balance."""

    height: int
    supply: str | None = None
    balance: str | None = None
    stale: bool = False


class Balances(Struct):
    height: int
    balances: list[str]
    stale: bool = False


class View(Struct):
    height: int
    output: str
    stale: bool = False


class Method(Struct):
    name: str
    inputs: list[Any]
    output: Any


class Interface(Struct):
    methods: list[Method]


class ContractInfo(Struct):
    interface: Interface


class BlockRef(Summary):
    round: int


class Certificate(Struct):
    phase: str
    block: BlockRef
    signatures: list[tuple[int, str]]


class Handover(Struct):
    certificate: Certificate | None = None
    proof: str = ""
    leavers: tuple[int, ...] = ()
    timeline: str = ""


class BalanceProof(Struct):
    height: int
    address: str
    balance: str
    certificate: Certificate
    proof: str
    stale: bool = False
    handovers: tuple[Handover, ...] = ()


class Simulation(Struct):
    units: int
    failure: Failure | None = None


class DoubleVotes(Struct):
    double_votes: list[dict[str, Any]]


class AccountKeys(Struct):
    height: int
    keys: list[str]
    turns: list[int] | None = None


class Page(Struct):
    height: int
    cursor: str
    more: bool


class AccountEntry(Struct):
    height: int
    reason: str
    amount: str
    transaction: str | None = None
    counterparty: str | None = None
    memo: str | None = None


class AccountHistory(Page):
    entries: list[AccountEntry]


class LandedEvent(Struct):
    height: int
    transaction: str
    number: int
    data: str


class ContractEvents(Page):
    events: list[LandedEvent]
