#!/usr/bin/env python3
"""Draws docs/layouts.svg from the table of layouts in docs/scaling.md. Needs matplotlib."""

import re
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import-not-found]

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"


def read_row(label: str) -> list[str]:
    """Returns the cells after the first of the table row that starts with `label`."""
    lines = (DOCS_DIRECTORY / "scaling.md").read_text().splitlines()
    return [cell.strip() for cell in next(line for line in lines if line.startswith(f"| {label}")).split("|")[2:-1]]


def read_numbers(label: str, index: int) -> list[float]:
    return [float(re.findall(r"\d[\d,]*\.?\d*", cell)[index].replace(",", "")) for cell in read_row(label)]


def main() -> None:
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "layouts"})
    figure, plots = pyplot.subplots(1, 4, figsize=(11, 2.2), sharey=True, layout="constrained")
    capacities = read_numbers("Browsers per core", 0)
    panels: dict[str, list[float]] = {
        "Browsers per core, rounded ratio": [round(capacity / capacities[1]) for capacity in capacities],
        "MB a day": read_numbers("A client's MB", 0),
        "Decision, p99 (s)": read_numbers("Wait for a decision", 1),
        "Long detail, p99 (s)": read_numbers("Wait for a record", 1),
    }
    for plot, (title, values) in zip(plots, panels.items(), strict=True):
        plot.bar_label(plot.barh(read_row("At 16M records"), values, color=["C0", "C7", "C7"]), padding=3)
        plot.set(title=title, xlim=(0, 1.25 * max(values)), xticks=[], ylim=(2.5, -0.5))
        plot.spines[["top", "right", "bottom"]].set_visible(False)
    figure.savefig(DOCS_DIRECTORY / "layouts.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
