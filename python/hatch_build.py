"""Generates `baton.v1` from `proto/` at each build, so that the two cannot drift apart."""

import subprocess
import sys
from pathlib import Path

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Messages(BuildHookInterface):
    def initialize(self, version, build_data):
        protos, source = Path(self.root).parent / "proto", Path(self.root) / "src"
        if not protos.is_dir():
            if (source / "baton/v1/gateway_pb2.py").exists():
                return  # A source distribution has them already.
            raise FileNotFoundError(
                f"{protos} is missing, and the package's messages are generated from it. "
                "Install from a whole copy of Baton, or copy proto/ along with python/."
            )
        outputs = [
            f"--{kind}_out={source}" for kind in ("python", "grpc_python", "mypy", "mypy_grpc")
        ]
        files = sorted(protos.glob("baton/v1/*.proto"))
        protoc = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={protos}"]
        subprocess.run([*protoc, *outputs, *files], check=True)
        (source / "baton/v1/__init__.py").touch()
