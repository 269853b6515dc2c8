"""The director's guide, run as it is written but for its ports."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

from conftest import BATON, PATIENCE_S, ROOT, free_ports


def test_every_command_of_the_directors_guide_does_what_it_says(tmp_path):
    guide = (ROOT / "docs" / "directing.md").read_text()
    script = "\n".join(re.findall(r"```sh\n(.*?)```", guide, re.DOTALL))
    first = free_ports()
    for written, port in [("7400", first), ("8400", first + 8), ("8401", first + 9)]:
        script = re.sub(rf"(?<=[=:-]){written}\b", str(port), script)
    # A job that has ended by itself makes `kill` fail, which a reader would not notice.
    script = script.replace("2> /dev/null; wait;", "2> /dev/null || true; wait;")
    path = f"{Path(BATON).parent}:{os.environ['PATH']}"
    with (tmp_path / "said").open("w") as log:
        shell = subprocess.Popen(
            ["bash", "-e", "-o", "pipefail", "-c", script],
            cwd=tmp_path,
            env={**os.environ, "PATH": path},
            stdout=log,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        code = shell.wait(5 * PATIENCE_S)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    said = (tmp_path / "said").read_text()
    assert code == 0, said

    ids = re.findall(r"^id +(\w+)$", said, re.MULTILINE)[-8:]
    assert [len(set(each)) for each in (ids[:4], ids[4:], ids)] == [1, 1, 2]
    assert "the world is not started" in said
    assert "the world is interrupted" in said
    spot_fire = re.findall(r"^3 .*crews +(\w+)", said, re.MULTILINE)
    assert spot_fire == ["awaits", "applied", "awaits", "applied"]
    tracks = json.loads((tmp_path / "tracks.geojson").read_text())["features"]
    assert len({each["properties"]["entity"] for each in tracks}) == 3
