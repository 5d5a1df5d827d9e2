"""maturin's build backend, after the generation of the gRPC stubs in `torpor.v1`.

As a script, it only generates the stubs.
"""

import subprocess
import sys
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parent
PROTO_DIRECTORY = PACKAGE_DIRECTORY / "../../crates/torpor-api/proto"


def generate_stubs() -> None:
    output_directory = PACKAGE_DIRECTORY / "src"
    outputs = [f"--{kind}_out={output_directory}" for kind in ("python", "grpc_python")]
    outputs += [f"--{kind}_out=quiet:{output_directory}" for kind in ("mypy", "mypy_grpc")]
    protoc = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={PROTO_DIRECTORY}"]
    subprocess.run([*protoc, *outputs, "torpor/v1/torpor.proto"], check=True)


def build_wheel(
    wheel_directory: str,
    config_settings: dict[str, str] | None = None,
    metadata_directory: str | None = None,
) -> str:
    import maturin

    generate_stubs()
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


if __name__ == "__main__":
    generate_stubs()
