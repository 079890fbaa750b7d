"""Outcomes in brief agree with the full ones only if every part does."""

from msgspec.structs import replace

from promisecheck import api, compact
from promisecheck.wire import sized, u64, u128

CALL = api.Outcome("aa" * 32, "failed", 9, "90")
TRANSFER = api.Outcome("bb" * 32, "succeeded", 43, "430")
ONE = (1).to_bytes(4, "little")
REPLY = b"".join(
    [
        bytes(compact.HEAD_BYTES + 4),
        ONE + b"\xaa" * 32 + b"\4\1" + u64(9) + u128(90),
        ONE + b"\xcc" * 32,
        ONE + u64(43) + u128(430) + b"\1",
        sized(b"\0\xff") + sized(b"\xbb" * 8),
    ]
)


def test_only_the_same_lists_agree() -> None:
    full = api.BlockOutcomes([TRANSFER, CALL], ["cc" * 32])
    assert compact.says_the_same(REPLY, full)
    others = [
        [CALL, TRANSFER],
        [TRANSFER],
        [replace(TRANSFER, fee="431"), CALL],
        [replace(TRANSFER, status="failed"), CALL],
        [TRANSFER, replace(CALL, id="aa" * 31 + "ab")],
    ]
    assert not any(compact.says_the_same(REPLY, replace(full, outcomes=it)) for it in others)
    assert not compact.says_the_same(REPLY, replace(full, repeats=[]))
    assert not compact.says_the_same(REPLY[:-1], full)
