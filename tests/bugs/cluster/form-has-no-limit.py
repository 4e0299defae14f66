"""A mistyped year in `admin form --start` can be put right. With `--control` it is typed rightly."""

import time

from harness import CONTROL, iso, main, unix
from harness.registry import Registry

START = (time.time() // 900 + 96) * 900


class Mistyped(Registry):
    def start(self, *names):
        super().start(*names)
        for start in START + (0 if CONTROL else 365 * 86400), START:
            self.run("admin", "form", "--start", iso(start))

    def flexgate(self, *words, **options):
        if words != ("admin", "form"):
            return super().flexgate(*words, **options)


def check():
    start = Mistyped([]).cycle().start
    return unix(start) == START, f"the first cycle starts at {start}"


main(check)
