"""A copy of the tree with its own build folder, in which one test at a time is built and run."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import NamedTuple

SETTINGS = {
    "CARGO_INCREMENTAL": "1",
    "CARGO_PROFILE_DEV_DEBUG": "false",
    "CARGO_PROFILE_DEV_LTO": "off",
    # Every package gets the features of `cargo test --workspace`, so a dependency is built once.
    # Stable cargo takes this setting only with the last variable.
    "CARGO_RESOLVER_FEATURE_UNIFICATION": "workspace",
    "CARGO_UNSTABLE_FEATURE_UNIFICATION": "true",
    "RUSTC_BOOTSTRAP": "1",
}
# A bug can turn a loop into one that allocates for ever.
MEMORY_KIB_MAX = 12 << 20
TIMED_OUT = 124

Run = subprocess.CompletedProcess[str]


class DoesNotBuild(Exception):
    """Holds what the compiler said."""


class Test(NamedTuple):
    package: str
    program: str  # As cargo selects it: `--lib`, `--test=node`.
    path: str


class Workbench:
    def __init__(self, folder: Path, cores: int) -> None:
        self.tree, self.target, self.cores = folder / "tree", folder / "target", cores

    def run(self, *command: str, optimised: bool = False) -> Run:
        settings = SETTINGS | {
            "CARGO_BUILD_JOBS": str(self.cores),
            "CARGO_PROFILE_DEV_OPT_LEVEL": "2" if optimised else "0",
            "CARGO_TARGET_DIR": str(self.target),
        }
        env = os.environ | settings
        return subprocess.run(
            command,
            check=False,
            cwd=self.tree,
            env=env,
            capture_output=True,
            text=True,
            errors="replace",
        )

    def build(self, *arguments: str, optimised: bool) -> str:
        built = self.run(
            "cargo", *arguments, "--locked", "--quiet", optimised=optimised
        )
        if built.returncode != 0:
            raise DoesNotBuild(built.stderr)
        return built.stdout

    def list_tests(self, package: str) -> list[Test]:
        build = [
            "test",
            f"--package={package}",
            "--tests",
            "--no-run",
            "--message-format=json",
        ]
        tests = []
        for built in map(json.loads, self.build(*build, optimised=False).splitlines()):
            if built.get("executable") and built["profile"]["test"]:
                kind, name = built["target"]["kind"][0], built["target"]["name"]
                program = "--lib" if kind == "lib" else f"--{kind}={name}"
                paths = re.findall(
                    r"(\S+): test\n", self.run(built["executable"], "--list").stdout
                )
                tests += [Test(package, program, path) for path in paths]
        return tests

    def test(
        self, test: Test, optimised: bool, seconds: int, cpu_seconds: int | None = None
    ) -> Run:
        """Builds the test's program alone. The limits apply to running it."""
        selection = ["test", f"--package={test.package}", test.program]
        self.build(*selection, "--no-run", optimised=optimised)
        limits = f"ulimit -c 0; ulimit -d {MEMORY_KIB_MAX}; ulimit -t {cpu_seconds or 'unlimited'}"
        runner = json.dumps(["sh", "-c", f'{limits}; exec timeout {seconds} "$0" "$@"'])
        command = [
            "cargo",
            *selection,
            "--quiet",
            f"--config=target.'cfg(unix)'.runner={runner}",
        ]
        return self.run(*command, "--", "--exact", test.path, optimised=optimised)

    def build_simulator(self) -> Path:
        self.build("build", "--package=baton-lab", optimised=True)
        return self.target / "debug" / "baton-lab"

    def copy_dependencies(self, built: "Workbench") -> None:
        def share(source: str, copy: str) -> None:
            # The compiler replaces a library whole, so the trees can share one file.
            (os.link if source.endswith((".rlib", ".rmeta")) else shutil.copy2)(
                source, copy
            )

        if not self.target.exists():
            ours = shutil.ignore_patterns("incremental", "*baton*", "tmp")
            shutil.copytree(built.target, self.target, ignore=ours, copy_function=share)
