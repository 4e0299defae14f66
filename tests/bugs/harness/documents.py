"""A feed that numbers its documents, and a look at what a process has kept of them."""

import functools
import itertools
import os
import re
import subprocess
from pathlib import Path

from .script import FLEXGATE

EARLIER_PROGRAMS = (
    "FLEXGATE_0_5",
    "FLEXGATE_0_4",
    "OLD_FLEXGATE",
    "OLDER_FLEXGATE",
    "OLDEST_FLEXGATE",
)


@functools.cache
def takes_documents(*command):
    """Whether the program in this command is of 0.6.0 or later."""
    earlier = {os.path.abspath(os.environ[it]) for it in EARLIER_PROGRAMS if it in os.environ}
    program = next((it for it in map(str, command) if it in earlier), FLEXGATE)
    said = subprocess.run([program, "--version"], capture_output=True, text=True).stdout
    return [int(it) for it in re.findall(r"\d+", said)[:2]] >= [0, 6]


def numbered(file, revision):
    return f"{Path(file).stem}@{revision}{Path(file).suffix}"


def rename_in(folder, name, text):
    folder.mkdir(exist_ok=True)
    draft = folder / f".{name}"
    draft.write_text(text)
    draft.rename(folder / name)


class Feed:
    def __init__(self):
        self.counter, self.last = itertools.count(1), {}

    def revision(self, receiver, file, text):
        """A new one, unless the file's last text is going to one more receiver."""
        known, revision, receivers = self.last.get(file, (None, None, []))
        if known != text or receiver in receivers:
            revision, receivers = next(self.counter), []
        self.last[file] = text, revision, [*receivers, receiver]
        return revision

    def send(self, folder, file, text, revision=None):
        """Writes a document and its marker. Returns its name."""
        name = numbered(file, revision or self.revision(folder, file, text))
        rename_in(folder, name, text)
        (folder / f"{name}.ready").touch()
        return name


def write_plain(folder, target):
    """Makes a folder of plain files from the highest revisions in another."""
    target.mkdir(parents=True)
    for file in {it.name.split("_", 3)[3] for it in folder.glob("kept/*_*_*_*")}:
        (target / file).write_text(held(folder, file))


def held(folder, file):
    """The text of the highest revision that is kept, or else of the plain file. None if there is neither."""

    def rank(path):
        parts = re.match(r"(?:(\d+)-)?(\d+)(?:\.(\d+))?_", path.name).groups()
        return [int(it or 0) for it in parts]

    while True:
        kept = [it for it in folder.glob(f"kept/*_{file}") if it.name.split("_", 3)[3] == file]
        path = max(kept, key=rank, default=folder / file)
        try:
            return path.read_text()
        except FileNotFoundError:
            # The process may have just moved it, or replaced it by a later one.
            if not any(it.name.split("_", 3)[3] == file for it in folder.glob(f"kept/*_{file}")):
                return None
