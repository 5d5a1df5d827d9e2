"""Generates the gRPC stubs in `torpor.v1` when a wheel is built, so that they are never stale."""

import subprocess
import sys
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class StubBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        outputs = [f"--{kind}_out=src" for kind in ("python", "grpc_python", "mypy", "mypy_grpc")]
        protoc = [sys.executable, "-m", "grpc_tools.protoc", "--proto_path=proto"]
        subprocess.run([*protoc, *outputs, "torpor/v1/torpor.proto"], cwd=self.root, check=True)
