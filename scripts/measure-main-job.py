#!/usr/bin/env python3
"""Measures the Remora mix on three local stores at a light load, at 100,000/s and at saturation.

It prints one line for each load. Run it on an idle machine, alternating with another binary.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

LOADS = {
    "5,500/s": "--rate 5500 --duration 10s --warm-up 5s",
    "100,000/s": "--rate 100000 --duration 15s --warm-up 2s",
    "saturated": "--closed-loop 16384 --duration {saturation_duration} --warm-up 2s",
}
SUMMARY = (
    "{ops_per_s:.0f}/s served {served_fraction:.4f} server {server_cpu_us_per_op} µs"
    " client {client_cpu_us_per_op} read {read_p50_ms:.1f}/{read_p99_ms:.1f}"
    " txn {txn_p50_ms:.1f}/{txn_p99_ms:.0f} lag {resolved_lag_p99_ms:.0f} violations {violations}"
)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--regions", default="2000000")
    parser.add_argument("--preload", default="2GB")
    parser.add_argument("--saturation-duration", default="180s")
    options = parser.parse_args()

    def run_torpor(line: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([options.binary, *line.split()], capture_output=True, text=True)

    with tempfile.TemporaryDirectory(dir=".") as directory:
        try:
            result = run_torpor(
                f"cluster up --detach --regions {options.regions} --data-dir {directory}/cluster"
            )
            if result.returncode != 0:
                raise SystemExit(result.stderr)
            cluster = json.loads(Path(directory, "cluster/cluster.json").read_text())
            flags = (
                f"--json --endpoints {','.join(cluster['endpoints'])} --preload {options.preload}"
            )
            # One thread, the default at the first rate, would take minutes for the preload.
            result = run_torpor(f"bench {flags} --threads 8 --rate 1000 --duration 1s")
            if result.returncode != 0:
                raise SystemExit(result.stderr)
            for name, load in LOADS.items():
                result = run_torpor(f"bench {flags} --reuse-preload {load.format(**vars(options))}")
                if result.stdout:
                    report = json.loads(result.stdout)
                    rate = report["txn_per_s"] + report["reads_per_s"]
                    print(name, SUMMARY.format(ops_per_s=rate, **report), flush=True)
                if result.returncode != 0:
                    print(name, "failed:", result.stderr[-200:], flush=True)
        finally:
            run_torpor(f"cluster down --data-dir {directory}/cluster")


if __name__ == "__main__":
    main()
