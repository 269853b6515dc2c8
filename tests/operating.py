"""Scraping metrics, and running the tools that operators check their files with."""

import subprocess
import urllib.request

from conftest import PATIENCE_S, need


def check(program: str, *arguments: object, given: str = "") -> str:
    line = [need(program), *map(str, arguments)]
    done = subprocess.run(line, input=given, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def scrape(url: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, timeout=PATIENCE_S) as response:
        return response.read().decode()
