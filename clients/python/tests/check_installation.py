"""Installs the committed package into new virtual environments, and runs the README's example.

It compiles the Rust client again, so only `make python-installation-test` runs it.
"""

import os
import subprocess
import sys
import venv

import pytest
from local_cluster import REPOSITORY
from test_readme import list_examples

INSTALL_TIMEOUT_S = 1800
GIT_URL = f"git+{REPOSITORY.as_uri()}#subdirectory=clients/python"


@pytest.mark.parametrize("source", ["git", "wheel"])
def test_readme_example_runs_after_pip_install(cluster, tmp_path, tmp_path_factory, source):
    target_directory = tmp_path_factory.getbasetemp() / "target"
    environment = {**os.environ, "CARGO_TARGET_DIR": str(target_directory)}

    def run_python(python, *arguments):
        command = [python, "-I", *arguments]
        return subprocess.check_output(
            command, env=environment, text=True, timeout=INSTALL_TIMEOUT_S
        )

    requirement = GIT_URL
    if source == "wheel":
        run_python(sys.executable, "-m", "pip", "wheel", "--no-deps", "-w", tmp_path, GIT_URL)
        [requirement] = tmp_path.glob("torpor-*-abi3-*.whl")
    venv.create(tmp_path / "venv", with_pip=True)
    python = tmp_path / "venv/bin/python"
    run_python(python, "-m", "pip", "install", "--quiet", requirement)
    for example, expected_output in list_examples(cluster):
        assert run_python(python, "-c", example) == expected_output
    [installed_directory] = tmp_path.glob("venv/lib/*/site-packages/torpor")
    for name in ["py.typed", "_native.pyi", "v1/torpor_pb2.pyi", "v1/torpor_pb2_grpc.py"]:
        assert (installed_directory / name).exists()
    assert list(target_directory.rglob("libtorpor_client*"))
    assert not list(target_directory.rglob("*rocksdb*"))
