#!/usr/bin/env python3
"""Runs the stages' jobs together, each on its own cores, and prints the time of each stage.

The tests with real processes depend on timing, so no two jobs share a core. The widest and then the
longest jobs start first. `make` installs what the jobs need, so start this through it.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
LOG_DIRECTORY = ROOT / "target/test-logs"
DURATIONS_PATH = ROOT / ".ci/durations.json"
PYTEST = [str(ROOT / "target/python/bin/pytest"), "--quiet", "-rsxX"]
JOB_TIMEOUT_S = 1800
# A job without a recorded duration starts early.
DEFAULT_DURATION_S = 40
DEFAULT_CORE_COUNT = 2
# By the first pattern that matches the start of a job's name.
CORE_COUNTS = {
    r"lint/rust|mutation/|rust/torpor-sim/hazards": 8,
    r"rust/torpor/fault_suite/|rust/torpor-(sim|model)/|rust/doc|python/": 4,
    r"process/(stress|timing|distant_zones)/": 4,
}
# One rule of each protocol. `make mutation-test` removes all of them.
MUTATIONS = [
    "read_ignores_range_change",
    "list_ignores_log_difference",
    "frame_passes_resolved_timestamp",
    "message_bypasses_gate",
    "claim_omits_uncommitted_entries",
    "placement_answer_is_not_held",
    "read_ignores_follower_term",
    "store_acknowledges_before_sync",
    "feed_ignores_timestamp_jump",
    "timestamps_exceed_bound",
    "commit_skips_read_validation",
    "earlier_entry_on_every_voter_is_safe",
]
SKIPPED_TEST = re.compile(
    r"^SKIPPED .*|^test .* \.\.\. ignored(?!, the other tests run it as their child process).*",
    re.M,
)


@dataclass
class Job:
    name: str
    command: list[str]
    directory: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)

    def get_stage(self) -> str:
        return self.name.partition("/")[0]

    def get_core_count(self) -> int:
        counts = (count for pattern, count in CORE_COUNTS.items() if re.match(pattern, self.name))
        return next(counts, DEFAULT_CORE_COUNT)

    def get_log_path(self) -> Path:
        return LOG_DIRECTORY / (re.sub(r"[^\w-]+", ".", self.name)[:200] + ".log")


@dataclass
class Result:
    job: Job
    duration_s: float
    core_count: int
    busy_core_count: float
    end_time: float
    has_passed: bool


def read_output(*command: str) -> str:
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


def build_workspace() -> list[dict[str, Any]]:
    """Also builds the binary and the extension module, with the features of the tests."""
    command = "cargo build --release --locked --workspace --lib --bins --tests"
    output = read_output(*command.split(), "--message-format=json-render-diagnostics")
    messages = map(json.loads, output.splitlines())
    return [it for it in messages if it.get("executable") and it["profile"]["test"]]


def list_lint_jobs() -> Iterator[Job]:
    yield Job("lint/rust", ["make", "rust-lint"])
    yield Job("lint/python", ["make", "--assume-old=python-stubs", "python-lint"])


def list_rust_jobs() -> Iterator[Job]:
    for artifact in build_workspace():
        directory, target = Path(artifact["manifest_path"]).parent, artifact["target"]
        executable, is_integration_test = artifact["executable"], target["kind"] == ["test"]
        suffix = target["name"] if is_integration_test else target["kind"][0]
        name = f"rust/{directory.name}/{suffix}"
        environment = {"CARGO_MANIFEST_DIR": str(directory)}
        if directory.name == "torpor" and is_integration_test:
            # Each of these starts a cluster.
            for test in re.findall(r"^(\S+): test$", read_output(executable, "--list"), re.M):
                yield Job(f"{name}/{test}", [executable, "--exact", test], directory, environment)
        else:
            yield Job(name, [executable], directory, environment)
    command = "cargo test --release --locked --workspace --no-fail-fast --doc"
    yield Job("rust/doc", command.split())


def list_python_jobs() -> Iterator[Job]:
    environment = {"PYTHONPATH": str(ROOT / "clients/python/src")}
    for directory in ("clients/python/tests", "examples/billing"):
        yield Job(f"python/{directory}", [*PYTEST, directory], environment=environment)


def list_process_jobs() -> Iterator[Job]:
    output = read_output(*PYTEST, "--collect-only", "-m", "not stress", "tests/processes")
    for test_id in re.findall(r"^\S+::.+", output, re.M):
        name = test_id.rpartition("::")[2].partition("test_script[")[2].removesuffix("]")
        yield Job(f"process/{name or test_id}", [*PYTEST, test_id])


def list_mutation_jobs() -> Iterator[Job]:
    """The build has every mutation of the simulator's crates, so it fails if one is outdated."""
    yield Job("mutation/sample", ["target/release/torpor-mutation", "--quick", *MUTATIONS])


STAGES: dict[str, Callable[[], Iterator[Job]]] = {
    "lint": list_lint_jobs,
    "rust": list_rust_jobs,
    "python": list_python_jobs,
    "process": list_process_jobs,
    "mutation": list_mutation_jobs,
}


def read_busy_seconds(cores: list[int]) -> float:
    """Covers the detached processes of a job too."""
    rows = {line.split()[0]: line.split() for line in Path("/proc/stat").read_text().splitlines()}
    busy_columns = (1, 2, 3, 6, 7)
    ticks = sum(int(rows[f"cpu{core}"][it]) for core in cores for it in busy_columns)
    return ticks / os.sysconf("SC_CLK_TCK")


class RunningJob:
    def __init__(self, job: Job, cores: list[int]) -> None:
        self.job, self.cores = job, cores
        self.start_time, self.start_busy_s = time.monotonic(), read_busy_seconds(cores)
        # On SIGINT, pytest stops the nodes of its script.
        timeout = ["timeout", "--verbose", "--signal=INT", "--kill-after=20", str(JOB_TIMEOUT_S)]
        with job.get_log_path().open("w") as log:
            self.process = subprocess.Popen(
                [*timeout, "taskset", "--cpu-list", ",".join(map(str, cores)), *job.command],
                cwd=job.directory,
                env=os.environ | job.environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def report_result(self, forbids_skips: bool) -> Result:
        end_time = time.monotonic()
        duration_s = end_time - self.start_time
        busy_core_count = (read_busy_seconds(self.cores) - self.start_busy_s) / duration_s
        output = self.job.get_log_path().read_text(errors="replace")
        is_skipped = bool(SKIPPED_TEST.search(output))
        has_passed = self.process.returncode == 0 and not (is_skipped and forbids_skips)
        label = "FAILED" if not has_passed else "skipped" if is_skipped else "ok"
        cost = f"{duration_s:6.1f} s {busy_core_count:4.1f}/{len(self.cores)} cores"
        print(f"{label:7} {cost}  {self.job.name}", *re.findall(r"^X(?:FAIL|PASS)", output, re.M))
        return Result(self.job, duration_s, len(self.cores), busy_core_count, end_time, has_passed)


def run_jobs(jobs: list[Job], forbids_skips: bool) -> list[Result]:
    """Starts `jobs` in their order, so that the narrow ones cannot starve a wide one."""
    free_cores = sorted(os.sched_getaffinity(0))
    total_core_count, pending_jobs = len(free_cores), jobs[::-1]
    running_jobs: list[RunningJob] = []
    results = []
    try:
        while pending_jobs or running_jobs:
            core_count = pending_jobs[-1].get_core_count() if pending_jobs else 0
            if 0 < min(core_count, total_core_count) <= len(free_cores):
                running_jobs.append(RunningJob(pending_jobs.pop(), free_cores[:core_count]))
                del free_cores[:core_count]
                continue
            time.sleep(0.02)
            for finished in [it for it in running_jobs if it.process.poll() is not None]:
                running_jobs.remove(finished)
                results.append(finished.report_result(forbids_skips))
                free_cores += finished.cores
    finally:
        for running in running_jobs:
            running.process.send_signal(signal.SIGINT)
        for running in running_jobs:
            running.process.wait()
    return results


def print_summary(results: list[Result], start_time: float, build_duration_s: float) -> None:
    failures = [it.job for it in results if not it.has_passed]
    for job in failures:
        lines = job.get_log_path().read_text(errors="replace").splitlines()
        print(f"\n==== {job.name}: the end of {job.get_log_path()}", *lines[-60:], sep="\n")
    print("\nstage      jobs  failed  core-minutes  ended after")
    print(f"{'build':35} {build_duration_s:10.0f} s")
    for stage in STAGES:
        if rows := [it for it in results if it.job.get_stage() == stage]:
            failure_count = sum(not it.has_passed for it in rows)
            core_minutes = sum(it.duration_s * it.core_count for it in rows) / 60
            end_s = max(it.end_time for it in rows) - start_time
            print(f"{stage:9} {len(rows):5} {failure_count:7} {core_minutes:12.1f} {end_s:10.0f} s")
    for job in failures:
        print(f"FAILED {job.name}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stages", nargs="+", choices=STAGES)
    parser.add_argument("--filter", default="", help="runs the jobs whose name has this pattern")
    parser.add_argument("--forbid-skips", action="store_true", help="a skipped test fails")
    parser.add_argument("--record", action="store_true", help=f"updates {DURATIONS_PATH.name}")
    args = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[union-attr]
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    start_time = time.monotonic()
    all_jobs = [job for stage in args.stages for job in STAGES[stage]()]
    build_duration_s = time.monotonic() - start_time
    jobs = [job for job in all_jobs if re.search(args.filter, job.name)]
    if not jobs:
        parser.error(f"no job's name matches {args.filter!r}")
    durations = json.loads(DURATIONS_PATH.read_text())
    jobs.sort(key=lambda it: (-it.get_core_count(), -durations.get(it.name, DEFAULT_DURATION_S)))
    shutil.rmtree(LOG_DIRECTORY, ignore_errors=True)
    LOG_DIRECTORY.mkdir(parents=True)

    results = run_jobs(jobs, args.forbid_skips)
    print_summary(results, start_time, build_duration_s)
    if args.record:
        removed_names = {it for it in durations if it.partition("/")[0] in args.stages}
        removed_names -= {job.name for job in all_jobs}
        durations = {name: it for name, it in durations.items() if name not in removed_names}
        durations |= {it.job.name: round(it.duration_s) for it in results if it.has_passed}
        DURATIONS_PATH.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")
    return 0 if all(it.has_passed for it in results) else 1


if __name__ == "__main__":
    sys.exit(main())
