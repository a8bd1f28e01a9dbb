"""The list as a function of the number of its updates, which is called the step."""

import hashlib
import random

THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
STABLE_COUNT = 15_000
FEED_HOSTS = [f"feed-{index}.test" for index in range(20)]
# Only the standbys' old copy of the feed lists OLD_FEED_HOST.
ALLOWED_HOST, OLD_FEED_HOST = "feed-3.test", "feed-old.test"

Records = dict[str, tuple[str, str]]

STABLE_RECORDS: Records = {
    f"listed-{index}.example/": (THREAT_TYPES[index % 4], f"stable {index}") for index in range(STABLE_COUNT)
}
FEED_RECORDS: Records = {f"{host}/": ("other", "") for host in FEED_HOSTS if host != ALLOWED_HOST}


def get_step_records(step: int) -> Records:
    """Each step changes both entries of changing.test and all four stripes of long.test, which exposes mixed versions."""
    records = {f"step-{index}.test/": ("malware", f"step {index}") for index in range(max(1, step - 2), step + 1)}
    records |= {f"changing.test/{path}": (THREAT_TYPES[step % 4], f"{step}:{path}") for path in ("", "kit")}
    return records | {"long.test/": ("phishing", (hashlib.sha256(str(step).encode()).hexdigest() * 4)[:200])}


def list_upserts(records: Records) -> list[dict[str, str]]:
    return [{"url": url, "threat_type": kind, "detail": detail} for url, (kind, detail) in records.items()]


def list_changes(previous_step: int, step: int) -> list[dict[str, str]]:
    records = get_step_records(step)
    deletions = [{"op": "delete", "url": url} for url in get_step_records(previous_step) if url not in records]
    return deletions + [{"op": "upsert", **row} for row in list_upserts(records)]


def find_matches(url: str, step: int) -> list[tuple[str, str, str]]:
    """Returns the records that `url` matches at `step`, from the most specific."""
    host, path = url.removeprefix("https://").split("/")
    tables = [STABLE_RECORDS, FEED_RECORDS, get_step_records(step)]
    names = dict.fromkeys([f"{host}/{path}", f"{host}/"])
    return [(name, *table[name]) for name in names for table in tables if name in table]


def draw_url(generator: random.Random, step: int, harmless_weight: int) -> str:
    """Harmless and stable URLs have a Zipf distribution. The changing ones are near `step`."""
    rank = int(STABLE_COUNT ** generator.random()) - 1
    weights = {
        f"harmless-{rank}.test/": harmless_weight,
        f"listed-{rank}.example/": 8,
        f"step-{max(1, step + generator.randint(-4, 2))}.test/": 8,
        f"{generator.choice([ALLOWED_HOST, OLD_FEED_HOST, FEED_HOSTS[-1]])}/": 2,
        "changing.test/kit": 1,
        "long.test/": 1,
    }
    return "https://" + generator.choices(list(weights), list(weights.values()))[0]
