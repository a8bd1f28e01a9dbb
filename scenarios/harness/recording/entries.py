"""The entries of a recorded deployment's list."""

import hashlib
import json
import random
from collections.abc import Mapping

from harness.records import THREAT_TYPES

Record = list[str | None]
# None deletes the entry.
Changes = dict[str, Record | None]

STATIC_RECORD_COUNT = 3000
HOT_HOST_COUNT = 30
# The record of an exception. Every other record is [threat_type, detail].
EXCEPTION: Record = [None, ""]
# In bytes, around the boundaries of a stripe's chunks.
DETAIL_SIZES = [0, 7, 49, 50, 51, 100, 101, 150, 151, 199, 200, 200]
# By hash, the entries of concurrent writers. No agent checks them, and the digest of an export omits them.
LEDGER_KEYS = {
    hashlib.sha256(key.encode()).hexdigest(): key for key in (f"ledger-{index}.test/" for index in range(200))
}


def get_static_records() -> dict[str, Record]:
    return {
        f"listed-{index}.test/": [THREAT_TYPES[index % 4], f"static record {index}"]
        for index in range(STATIC_RECORD_COUNT)
    }


def compute_list_digest(records_by_hash: Mapping[str, Record]) -> str:
    return hashlib.sha256(json.dumps(sorted(records_by_hash.items())).encode()).hexdigest()


def list_expressions(url: str) -> list[str]:
    """Returns the entries that cover url, most specific first. Supports short hosts and paths without a query or escapes."""
    host, *segments = url.removeprefix("http://").split("/")
    labels = host.split(".")
    directories = ["".join(f"{name}/" for name in segments[:count]) for count in reversed(range(len(segments)))]
    paths = dict.fromkeys(["/".join(segments), *directories])
    return [f"{'.'.join(labels[index:])}/{path}" for index in range(len(labels) - 1) for path in paths]


def create_detail(generator: random.Random) -> str:
    """Returns random text, so that chunks of two versions differ. Its characters cross the boundaries of chunks."""
    size = generator.choice(DETAIL_SIZES)
    text = "".join(generator.choices("abcdefghijklmnopqrstuvwxyzé語😀", k=size)).encode()[:size].decode(errors="ignore")
    return text + "x" * (size - len(text.encode()))


def format_entry(expression: str, record: Record | None, has_operation: bool = True) -> str:
    fields: dict[str, object] = {"threat_type": record[0], "detail": record[1]} if record else {}
    entry: dict[str, object] = {"url": expression} | ({"exception": True} if record == EXCEPTION else fields)
    return json.dumps(entry | ({"op": "upsert" if record else "delete"} if has_operation else {})) + "\n"
