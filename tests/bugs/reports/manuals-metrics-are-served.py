"""Every metric in the manual is served under that name, or a rule on it would match nothing.

With --control, only those that the manual names in full are looked for.
"""

import re
from pathlib import Path

from harness import CONTROL, Cluster, Stuck, http, main

DOCS = Path(__file__).parents[3] / "docs"


class Watched(Cluster):
    def settings(self, name):
        return self.listeners(name)


def documented():
    text = "".join(it.read_text() for it in DOCS.rglob("*.md"))
    names = set(re.findall(r"\bflexgate_[a-z]+_\w+", text))
    rows = re.findall(r"(?m)^\| `(flexgate_[a-z]+_)` \|(.*)", text)
    if not names or not rows:
        raise Stuck("the manual's tables of metrics have changed their form")
    for prefix, cell in [] if CONTROL else rows:
        names |= {prefix + it for it in re.findall(r"`(\w+)`", cell)}
    return names


def check():
    x = Watched(areas=1, with_ties=False)
    x.go_live()
    x.configure("console", f'state = "state"\n{x.listeners("console")}', "viewer:desk")
    x.start("console")
    x.expect("the console", lambda: x.health("console")[0] == 200)
    x.gate()
    pages = "".join(http(port, "/metrics")[1] for port in x.metrics.values())
    names = documented()
    missing = sorted(names - set(re.findall(r"(?m)^\w+", pages)))
    return not missing, f"of {len(names)} metrics, these are not served: {missing}"


main(check)
