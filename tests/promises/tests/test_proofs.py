"""The verifier gives the published verdict on each of the published certificates and proofs."""

import json
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from promisecheck import api, proofs

VECTORS = json.loads(
    Path(__file__).parents[3].joinpath("crates/client/tests/vectors/vectors.json").read_text()
)
GENESIS = msgspec.convert(VECTORS["geneses"][0][0], api.Genesis)


def accepts(verify: Callable[[], object]) -> bool:
    try:
        verify()
    except proofs.Rejected:
        return False
    return True


@pytest.mark.parametrize(("name", "vector", "valid"), VECTORS["certificates"])
def test_only_a_final_quorum_makes_a_certificate(name: str, vector: object, valid: bool) -> None:
    certificate = msgspec.convert(vector, api.Certificate)
    assert accepts(lambda: proofs.verify_certificate(certificate, GENESIS)) == valid


@pytest.mark.parametrize(("name", "vector", "valid"), VECTORS["proofs"])
def test_only_the_true_balance_is_proved(name: str, vector: object, valid: bool) -> None:
    proof = msgspec.convert(vector, api.BalanceProof)
    assert accepts(lambda: proofs.verify(proof, GENESIS)) == valid


@pytest.mark.parametrize(
    "name",
    [
        "a restart that nobody vouches for",
        "a restart after the trusted committee",
        "a restart that is trusted",
        "the vote of one that a restart left out",
        "a rival restart",
        "a change after a trusted restart",
    ],
)
def test_only_an_accepted_restart_is_followed(name: str) -> None:
    _, vector, accepted, valid = next(it for it in VECTORS["trusting"] if it[0] == name)
    proof = msgspec.convert(vector, api.BalanceProof)
    assert accepts(lambda: proofs.verify(proof, GENESIS, [accepted])) == valid


@pytest.mark.parametrize(("vector", "hash", "quorum"), VECTORS["geneses"])
def test_a_genesis_gives_the_published_chain_and_quorum(vector: object, hash: str, quorum: int) -> None:
    genesis = msgspec.convert(vector, api.Genesis)
    assert (proofs.chain_id(genesis).hex(), proofs.final_quorum(genesis)) == (hash[:32], quorum)
