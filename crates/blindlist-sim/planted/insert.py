"""Inserts every planted bug into a copy of the source, where the variable PLANTED_BUG selects one at run time.

Usage: insert.py [NAME FILE ORIGINAL REPLACEMENT]...

The body of the function that contains the first ORIGINAL becomes `if is_selected { mutated body } else { body }`.
Functions are found by the indentation that rustfmt gives them.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

FUNCTION = re.compile(
    r"^(?P<indent> *)(?:pub(?:\([\w ]+\))? )?(?:unsafe )?fn [^{]*?\{\n(?P<body>.*?)^(?P=indent)\}$",
    re.MULTILINE | re.DOTALL,
)
BRANCH = """if {{
    static IS_SELECTED: std::sync::LazyLock<bool> =
        std::sync::LazyLock::new(|| std::env::var_os("PLANTED_BUG").is_some_and(|name| name == "{name}"));
    *IS_SELECTED
}} {{
{body}}} else """


def insert_bugs(path: Path, bugs: list[tuple[str, str, str]]) -> Iterator[str]:
    """Yields an error message for each of `bugs` that does not apply to the file `path`."""
    source = path.read_text()
    branches: dict[tuple[int, int], str] = defaultdict(str)
    for name, original, replacement in bugs:
        if (offset := source.find(original)) < 0:
            yield f"{name}: {path} no longer contains: {original}"
            continue
        spans = (function.span("body") for function in FUNCTION.finditer(source))
        span = next(((start, end) for start, end in spans if start <= offset <= end - len(original)), None)
        if span is None:
            yield f"{name}: in {path}, this is not in the body of a function other than a `const fn`: {original}"
            continue
        body = source[span[0] : span[1]].replace(original, replacement, 1)
        branches[span] += BRANCH.format(name=name, body=body)
    for start, end in sorted(branches, reverse=True):
        source = f"{source[:start]}{branches[start, end]}{{\n{source[start:end]}}}\n{source[end:]}"
    path.write_text(source)


def main() -> None:
    bugs_by_path: dict[str, list[tuple[str, str, str]]] = defaultdict(list)
    for index in range(1, len(sys.argv), 4):
        name, path, original, replacement = sys.argv[index : index + 4]
        bugs_by_path[path].append((name, original, replacement))
    errors = [error for path, bugs in bugs_by_path.items() for error in insert_bugs(Path(path), bugs)]
    sys.exit("\n".join(errors) or 0)


if __name__ == "__main__":
    main()
