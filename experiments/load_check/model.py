"""The list that `run.py` publishes, as a function of the number of its updates. Imports no product code."""

import random

THREAT_TYPES = ["malware", "phishing", "unwanted", "other"]
MAX_STEP = 16
# The feed of the first leader lists feed-0.test to feed-19.test, and this one of them is allowlisted.
FEED_ENTRY_COUNT, ALLOWED_FEED_HOST = 20, "feed-3.test"
# Only the old copy of the feed, which the standbys have, lists this host.
OLD_FEED_HOST = "feed-old.test"

Records = dict[str, tuple[str, str]]


def get_step_records(step: int) -> Records:
    """Returns the published entries after update `step`. Each update changes both of changing.test, which exposes a mix."""
    records = {f"step-{index}.test/": ("malware", f"step {index}") for index in range(max(1, step - 2), step + 1)}
    paths = ["", "kit"] if step > 0 else []
    return records | {f"changing.test/{path}": (THREAT_TYPES[step % 4], f"{path} {step}".strip()) for path in paths}


def list_changes(step: int) -> list[dict[str, str]]:
    records = get_step_records(step)
    deletions = [{"op": "delete", "url": url} for url in get_step_records(step - 1) if url not in records]
    return deletions + [
        {"op": "upsert", "url": url, "threat_type": threat_type, "detail": detail}
        for url, (threat_type, detail) in records.items()
    ]


def find_matches(url: str, step: int) -> list[tuple[str, str, str]]:
    """Returns the records that `url` matches after update `step`, from the most specific."""
    host, path = url.removeprefix("https://").split("/")
    records = get_step_records(step)
    if host.startswith("listed-"):
        index = int(host.removeprefix("listed-").removesuffix(".example"))
        records[f"{host}/"] = (THREAT_TYPES[index % 4], f"synthetic record {index}")
    return [(name, *records[name]) for name in dict.fromkeys([f"{host}/{path}", f"{host}/"]) if name in records]


def draw_url(generator: random.Random, record_count: int) -> str:
    """Draws 90% harmless URLs. The popularity of the harmless and the stable ones follows a Zipf distribution."""
    rank = int(record_count ** generator.random()) - 1
    urls = [
        f"harmless-{rank}.test/",
        f"listed-{rank}.example/",
        f"step-{rank % MAX_STEP + 1}.test/",
        "changing.test/kit",
    ]
    return "https://" + generator.choices(urls, [90, 5, 4, 1])[0]
