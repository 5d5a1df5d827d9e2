"""The README's examples, and its promise that the package needs no RocksDB."""

import os
import re
import subprocess
import sys

from local_cluster import REPOSITORY, TIMEOUT_S

PACKAGE_DIRECTORY = REPOSITORY / "clients/python"


def list_examples(cluster):
    """Returns each program that is followed by its output, with the endpoints of `cluster`."""
    readme = (PACKAGE_DIRECTORY / "README.md").read_text()
    examples = re.findall(r"```python\n([^`]*)```\s*```text\n([^`]*)```", readme)
    assert len(examples) == 2
    endpoints = repr(",".join(cluster.stores.values()))
    return [(re.sub(r'"127\.0\.0\.1:[^"]*"', endpoints, code), text) for code, text in examples]


def test_examples_print_their_output(cluster):
    environment = {**os.environ, "PYTHONPATH": str(PACKAGE_DIRECTORY / "src")}
    for example, expected_output in list_examples(cluster):
        command = [sys.executable, "-c", example]
        output = subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_S)
        assert output == expected_output


def test_extension_module_does_not_depend_on_rocksdb():
    command = ["cargo", "tree", "--offline", "--package", "torpor-python", "--edges", "no-dev"]
    tree = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    assert "torpor-client" in tree and "rocksdb" not in tree
