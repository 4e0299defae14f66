"""A cluster whose services have their limits on memory and open files, and every port open."""

import resource
from functools import partial

from .cluster import Cluster
from .script import ROOT

ADDRESS_SPACE = 8 << 30


def most_files():
    return resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def cap(files):
    resource.setrlimit(resource.RLIMIT_AS, (ADDRESS_SPACE, ADDRESS_SPACE))
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, most_files()))


def unit_files(role):
    """The soft limit on open files that the role's systemd unit gives. systemd's default is 1024."""
    unit = next((ROOT / "deploy").glob(f"flexgate-{role}*.service")).read_text()
    stated = "1024"
    for line in unit.splitlines():
        if line.startswith("LimitNOFILE="):
            stated = line.split("=")[1].split(":")[0]
    return min(most_files(), int(stated)) if stated.isdigit() else most_files()


class Deployed(Cluster):
    """It has two areas and no ties. `files` overrides a service's limit on open files."""

    def __init__(self):
        self.files = {}
        super().__init__(with_ties=False)

    def settings(self, name):
        return self.listeners(name) + ('archive = "archive"\n' if self.role(name) == "area" else "")

    def launch(self, who, **options):
        files = self.files.get(who) or unit_files(self.role(who))
        super().launch(who, preexec_fn=partial(cap, files), **options)
