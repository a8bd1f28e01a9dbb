"""The lines of lists and updates, and the results of the commands that take them."""

import hashlib
import json
import re
from collections.abc import Iterable, Mapping

from harness.processes import Result

THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
# A line that is no string is written as JSON.
Lines = bytes | Iterable[object]


def create_hosts(prefix: str, count: int, start: int = 0) -> list[str]:
    return [f"{prefix}-{index}.example" for index in range(start, start + count)]


def encode_lines(lines: Lines) -> bytes:
    if isinstance(lines, bytes):
        return lines
    return "".join((line if isinstance(line, str) else json.dumps(line)) + "\n" for line in lines).encode()


def hash_entry(entry: str) -> str:
    """entry is a host name or a canonical expression."""
    return hashlib.sha256((entry if "/" in entry else entry + "/").encode()).hexdigest()


def encode_record_update(details_by_url: Mapping[str, str | None]) -> bytes:
    """The update lists each URL as malware with its detail, or deletes it if that is None."""
    return encode_lines(
        {"op": "delete", "url": url}
        if detail is None
        else {"op": "upsert", "url": url, "threat_type": "malware", "detail": detail}
        for url, detail in details_by_url.items()
    )


def encode_url_update(added: Iterable[str], removed: Iterable[str]) -> bytes:
    """The update lists added as phishing without a detail."""
    upserts = [{"op": "upsert", "url": url, "threat_type": "phishing"} for url in added]
    return encode_lines(upserts) + encode_record_update(dict.fromkeys(removed))


def find_version(result: Result) -> int | None:
    """Returns the version that a command such as `publish` has saved, or None if it has failed."""
    match = re.search(r'version"?:? ?(\d+)', result.stdout)
    return int(match[1]) if match and result.returncode == 0 else None
