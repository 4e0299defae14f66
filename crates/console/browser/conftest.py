"""The console in real Chromium, against live clusters.

Run with `pytest`, after `cargo build`. FLEXGATE names another binary.
"""

import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Protocol

import pytest
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=180_000)


class Cluster(Protocol):
    url: str


@pytest.fixture(scope="session")
def flexgate() -> str:
    return os.environ.get("FLEXGATE", str(Path(__file__).parents[3] / "target/debug/flexgate"))


@pytest.fixture
def page(cluster: Cluster) -> Iterator[Page]:
    """Fails a test whose page ran a name, hit an error, or called anywhere but the console."""
    origin = cluster.url.split("#")[0]
    mishaps: list[object] = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
        page = browser.new_page(viewport={"width": 1280, "height": 800})
        page.set_default_timeout(180_000)
        page.on("dialog", mishaps.append)
        page.on("pageerror", mishaps.append)
        page.on("request", lambda it: None if it.url.startswith(origin) else mishaps.append(it))
        page.goto(cluster.url)
        yield page
        browser.close()
    assert mishaps == []
