"""Runs each script in the subdirectories as one test."""

import os
import signal
import subprocess
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import pytest

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
SCRIPT_TIMEOUT_S = 600
STRESS_CORE_COUNT = 9
OPEN_BUGS = tomllib.loads((SCRIPT_DIRECTORY / "open_bugs.toml").read_text())


class OpenBugError(Exception):
    """A script has failed with the symptom of its open bug."""


def list_scripts():
    paths = sorted(path for path in SCRIPT_DIRECTORY.glob("*/*.py") if path.stem != "support")
    return [f"{path.parent.name}/{path.stem}" for path in paths]


def list_short_forms():
    """A stress script's short form asserts only counts and invariants, at a small size."""
    names = (name for name in list_scripts() if name.startswith("stress/"))
    paths = {name: SCRIPT_DIRECTORY / f"{name}.py" for name in names}
    return [f"{name} --short" for name, path in paths.items() if "IS_SHORT" in path.read_text()]


def create_parameter(name):
    marks = [pytest.mark.stress] if name.startswith("stress/") else []
    if name not in OPEN_BUGS:
        return pytest.param(name, marks=marks)
    # A script that depends on a race can miss an open bug.
    reason, is_strict = OPEN_BUGS[name]["reason"], OPEN_BUGS[name].get("is_deterministic", False)
    mark = pytest.mark.xfail(reason=reason, raises=OpenBugError, strict=is_strict)
    return pytest.param(name, marks=[*marks, mark])


@pytest.fixture(scope="session", autouse=True)
def pin_worker():
    """Gives each pytest-xdist worker its own cores, so that no script starves another."""
    worker_index = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[worker_index::worker_count] or cores)


def test_each_open_bug_has_a_script():
    assert set(OPEN_BUGS) <= set(list_scripts())


@pytest.mark.skipif(os.geteuid() != 0, reason="network and mount namespaces need root")
@pytest.mark.parametrize("name", [*map(create_parameter, list_scripts()), *list_short_forms()])
def test_script(name, tmp_path, request):
    if (
        request.node.get_closest_marker("stress")
        and len(os.sched_getaffinity(0)) < STRESS_CORE_COUNT
    ):
        pytest.skip(f"it needs {STRESS_CORE_COUNT} cores of its own; run `make stress-test`")
    environment = {
        "TORPOR_BINARY": str(SOURCE_DIRECTORY / "target/release/torpor"),
        **os.environ,
        "TORPOR_SOURCE": str(SOURCE_DIRECTORY),
        "PYTHONPATH": f"{SCRIPT_DIRECTORY}:{SOURCE_DIRECTORY / 'clients/python/src'}",
    }
    script, *options = name.split()
    command = [sys.executable, SCRIPT_DIRECTORY / f"{script}.py", *options]
    # A pipe would stay open in the script's detached nodes.
    output_path = tmp_path / "output"
    with output_path.open("w") as output_file:
        process = subprocess.Popen(command, env=environment, stdout=output_file, process_group=0)
    try:
        exit_status = process.wait(SCRIPT_TIMEOUT_S)
    finally:
        # A script stops its detached nodes on SIGTERM.
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGTERM)
        output = output_path.read_text(errors="replace").rstrip()
        print(output)
    last_line = output.rpartition("\n")[2]
    if exit_status == 1 and name in OPEN_BUGS and OPEN_BUGS[name]["symptom"] in last_line:
        raise OpenBugError(last_line)
    assert exit_status == 0
