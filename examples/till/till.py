#!/usr/bin/env python3
"""A shop's till: it follows one address, and books each payment to it exactly once.

The node gives an account's history in pages, each with a cursor from which to go on. The till
saves a page's payments and its cursor in one database transaction. So wherever it is stopped, it
neither misses a payment nor books one twice. The history holds only what is final. If a restore from
a backup undoes some of it all the same, the node refuses the cursor, and the till books no more.
"""

import argparse
import json
import sqlite3
import sys
import time
import urllib.error
import urllib.request
from http.client import HTTPException
from typing import Any

TABLES = """
create table if not exists places (address text primary key, cursor text not null);
create table if not exists payments (
    address text not null,
    time_ms integer not null,
    transaction_id text,
    payer text,
    amount text not null,  -- in base units, which may not fit an integer column
    reference text
);
"""
PAUSE_S = 1.0


def words_of(refusal: urllib.error.HTTPError) -> str:
    try:
        return refusal.read().decode(errors="replace")
    except (OSError, HTTPException) as error:
        return str(error)


def fetch(api: str, address: str, cursor: str) -> dict[str, Any]:
    """The page that begins at the cursor. It waits for as long as the node cannot answer."""
    # Without an age, a node that is cut off would answer with what little it has.
    url = f"{api}/v1/accounts/{address}/history?cursor={cursor}&max_age_ms=0"
    while True:
        try:
            with urllib.request.urlopen(url, timeout=30) as reply:
                page: dict[str, Any] = json.load(reply)
                return page
        except urllib.error.HTTPError as refusal:
            why = words_of(refusal)
            if refusal.code < 500 and refusal.code != 429:
                sys.exit(f"the node refuses: {why}")
            print(f"the node is not ready ({refusal.code}): {why}", file=sys.stderr)
        except (OSError, HTTPException) as error:
            print(f"the node does not answer ({error})", file=sys.stderr)
        time.sleep(PAUSE_S)


def book_page(books: sqlite3.Connection, api: str, address: str) -> bool:
    """Books the next page's payments, and says whether the node has more."""
    with books:
        # A second till on the same file waits here, and then reads this one's cursor.
        books.execute("begin immediate")
        place = books.execute(
            "select cursor from places where address = ?", [address]
        ).fetchone()
        page = fetch(api, address, place[0] if place else "0")
        payments = [
            (
                address,
                it["time"],
                it["transaction"],
                it["counterparty"],
                it["amount"],
                it.get("memo"),
            )
            for it in page["entries"]
            if it["reason"] in ("transfer", "payment")
            and not it["amount"].startswith("-")
            and it["counterparty"] != address
        ]
        books.executemany("insert into payments values (?, ?, ?, ?, ?, ?)", payments)
        books.execute(
            "insert or replace into places values (?, ?)", [address, page["cursor"]]
        )
    for *_, payer, amount, reference in payments:
        print(
            json.dumps({"payer": payer, "amount": amount, "reference": reference}),
            flush=True,
        )
    return bool(page["more"])


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Books each payment to an address once."
    )
    parser.add_argument("address")
    parser.add_argument(
        "--api", default="http://127.0.0.1:7400", help="an archive node"
    )
    parser.add_argument("--books", default="till.sqlite", help="the database")
    parser.add_argument("--once", action="store_true", help="end when all is booked")
    args = parser.parse_args()
    books = sqlite3.connect(args.books, timeout=60)
    books.executescript(TABLES)
    while True:
        if not book_page(books, args.api.rstrip("/"), args.address.lower()):
            if args.once:
                return
            time.sleep(PAUSE_S)


if __name__ == "__main__":
    main()
