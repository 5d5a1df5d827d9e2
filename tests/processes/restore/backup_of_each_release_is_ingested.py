"""`cluster up --restore` gives the rows that `restore` does, for the backup of each release and at each layer."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import enter_network_namespace, finish
from support import BackupCluster, hash_export

enter_network_namespace()
paths = sorted(Path(os.environ["TORPOR_SOURCE"]).glob("crates/torpor/tests/fixtures/*.tar.gz"))
differences = []
for path in paths:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["tar", "-xzf", path, "-C", directory, "./backup"], check=True)
        os.chdir(directory)
        layers = json.loads(Path("backup/manifest.json").read_text())["backup"]["layers"]
        for options in [(), ("--at", layers[0]["timestamp"])]:
            with BackupCluster("--base-port", "0") as reference:
                reference.run_command("restore", "backup", "--timeout", "60s", *options)
                expected = hash_export(reference), len(reference.list_feeds())
            with BackupCluster("--base-port", "0", "--restore", "backup", *options) as target:
                actual = hash_export(target), len(target.list_feeds())
            assert options or expected[0][1] > 0, f"{path.name} has no rows"
            differences += [(path.name, options, expected, actual)] * (actual != expected)
finish(paths and not differences, f"expected: no difference; actual: {differences}")
