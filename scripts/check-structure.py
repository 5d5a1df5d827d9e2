#!/usr/bin/env python3
"""Fails if the central types gain methods, or the product gains durations.

New logic gets a type with private state, and a new timeout derives from its subsystem's tuning
struct. Lower a limit when its count falls. With --files, it prints each file's counts.
"""

import re
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

LIMITS = {"Replica": 276, "Router": 170, "Worker": 144, "durations": 596}
TYPE_CRATES = {"Replica": "torpor-store", "Router": "torpor-routing", "Worker": "torpor-store"}
TOOL_CRATES = {f"torpor-{it}" for it in ("bench", "faults", "fuzz", "model", "mutation", "sim")}
CRATE_DIRECTORY = Path(__file__).resolve().parents[1] / "crates"

# These rely on rustfmt's indentation.
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(pub\S* )?mod \w+ \{$.*?^\}$", re.M | re.S)
METHOD = re.compile(r"^    (?:pub\S* (?:\S+\) )?)?(?:(?:const|async|unsafe) )*fn ", re.M)
# A constant counts once, whatever its expression.
DURATION = re.compile(
    r"\bconst \w+: Duration\b[^;]*;|\bDuration::(?:from_\w+|new)\(\s*[\d_.]+\s*[),*<]"
)


def read_product_sources() -> Iterator[tuple[Path, str]]:
    for path in sorted(CRATE_DIRECTORY.glob("*/src/**/*.rs")):
        relative_path = path.relative_to(CRATE_DIRECTORY)
        parts = relative_path.with_suffix("").parts
        if parts[0] not in TOOL_CRATES and not any(it.endswith("tests") for it in parts):
            yield relative_path, re.sub(r"//.*", "", TEST_MODULE.sub("", path.read_text()))


def count_methods(source: str, type_name: str) -> int:
    """Counts the inherent methods, and those that a trait adds."""
    header = rf"^impl(?:<[^\n]*?>)? (?:[^\n]* for )?(?:\w+::)*{type_name}\b[^{{]*\{{$"
    blocks = re.findall(header + r".*?^\}$", source, re.M | re.S)
    return sum(len(METHOD.findall(block)) for block in blocks)


def count_by_file() -> dict[str, Counter[Path]]:
    counts: dict[str, Counter[Path]] = {name: Counter() for name in LIMITS}
    for path, source in read_product_sources():
        counts["durations"][path] = len(DURATION.findall(source))
        for type_name, crate in TYPE_CRATES.items():
            if path.parts[0] == crate:
                counts[type_name][path] = count_methods(source, type_name)
    return counts


def main() -> int:
    exit_status = 0
    for name, counts in count_by_file().items():
        count, limit = counts.total(), LIMITS[name]
        print(f"{name}: {count} (limit {limit})")
        if "--files" in sys.argv:
            print(*(f"  {it:4} {path}" for path, it in counts.items() if it), sep="\n")
        # A count of zero means that the type has moved or has been renamed.
        if not 0 < count <= limit:
            print(f"error: the count of {name} must be from 1 to {limit}", file=sys.stderr)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
