"""Contracts' values in borsh, by the interface that each module carries.

Values have the shape of the API's JSON, except that every number is an `int`.
"""

import io
from typing import Any

from . import api
from .wire import address, raw_address, sized

Json = Any
WIDTHS = {"u8": 1, "u16": 2, "u32": 4, "u64": 8, "u128": 16, "amount": 16, "bool": 1}


def encode(kind: Json, value: Json) -> bytes:
    match kind:
        case "unit":
            return b""
        case "string":
            return sized(value.encode())
        case "address":
            return raw_address(value)
        case str():
            return int(value).to_bytes(WIDTHS[kind], "little")
        case {"fixed_bytes": _}:
            return bytes.fromhex(value)
        case {"list": item}:
            return encode("u32", len(value)) + b"".join(encode(item, each) for each in value)
        case {"option": item}:
            return b"\0" if value is None else b"\1" + encode(item, value)
        case {"struct": fields}:
            return b"".join(encode(field["type"], value.get(field["name"])) for field in fields)
        case {"enum": cases}:
            name, inner = case_of(value)
            tag = [case["name"] for case in cases].index(name)
            return bytes([tag]) + encode(cases[tag]["type"], inner)
    raise ValueError(f"no encoding for {kind}")


def read(kind: Json, data: io.BytesIO) -> Json:
    match kind:
        case "unit":
            return None
        case "bool":
            return bool(read("u8", data))
        case "string":
            return data.read(read("u32", data)).decode()
        case "address":
            return address(data.read(32))
        case str():
            return int.from_bytes(data.read(WIDTHS[kind]), "little")
        case {"fixed_bytes": length}:
            return data.read(length).hex()
        case {"list": item}:
            return [read(item, data) for _ in range(read("u32", data))]
        case {"option": item}:
            return read(item, data) if read("u8", data) else None
        case {"struct": fields}:
            return {field["name"]: read(field["type"], data) for field in fields}
        case {"enum": cases}:
            case = cases[read("u8", data)]
            return case["name"] if case["type"] == "unit" else {case["name"]: read(case["type"], data)}
    raise ValueError(f"no decoding for {kind}")


def case_of(value: Json) -> tuple[str, Json]:
    """The name and the content of an enum's value."""
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


def method(interface: api.Interface, name: str) -> api.Method:
    return next(method for method in interface.methods if method.name == name)


def encode_input(interface: api.Interface, name: str, args: Json) -> str:
    return encode({"struct": method(interface, name).inputs}, args).hex()


def decode_input(interface: api.Interface, name: str, text: str) -> Json:
    return read({"struct": method(interface, name).inputs}, io.BytesIO(bytes.fromhex(text)))


def decode_output(interface: api.Interface, name: str, text: str) -> Json:
    return read(method(interface, name).output, io.BytesIO(bytes.fromhex(text)))


def agrees(served: Json, expected: Json) -> bool:
    """Whether they are equal, but for fields that `expected` leaves out."""
    if isinstance(expected, dict):
        return isinstance(served, dict) and all(
            name in served and agrees(served[name], value) for name, value in expected.items()
        )
    if isinstance(expected, list):
        alike = isinstance(served, list) and len(served) == len(expected)
        return alike and all(map(agrees, served, expected))
    return bool(served == expected)
