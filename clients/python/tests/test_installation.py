"""Installs the package into a new virtual environment, and runs the README's example there."""

import re
import shutil
import subprocess
import tempfile
import venv
from pathlib import Path

from local_cluster import REPOSITORY

PACKAGE_DIRECTORY = REPOSITORY / "clients/python"
INSTALL_TIMEOUT_S = 900


def test_readme_example_runs_after_pip_install(cluster):
    readme = (PACKAGE_DIRECTORY / "README.md").read_text()
    example, expected_output = re.findall(r"```(?:python|text)\n(.*?)```", readme, re.DOTALL)[:2]
    endpoints = ",".join(cluster.stores.values())
    example, replacement_count = re.subn(r'"127\.0\.0\.1:[^"]*"', repr(endpoints), example)
    assert replacement_count == 1

    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        # Without the stubs that `make` has generated, as in a fresh clone.
        shutil.copytree(PACKAGE_DIRECTORY, directory / "package", symlinks=False)
        shutil.rmtree(directory / "package/src/torpor/v1")
        venv.create(directory / "venv", with_pip=True)

        def run_python(*arguments):
            command = [directory / "venv/bin/python", "-I", *arguments]
            return subprocess.check_output(command, text=True, timeout=INSTALL_TIMEOUT_S)

        run_python("-m", "pip", "install", "--quiet", directory / "package")
        assert run_python("-c", example) == expected_output
        [installed_directory] = directory.glob("venv/lib/*/site-packages/torpor")
        assert (installed_directory / "py.typed").exists()
        assert (installed_directory / "v1/torpor_pb2.pyi").exists()
