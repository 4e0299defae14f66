"""An exchange that begins on $OLD_FLEXGATE, and is upgraded by the changelog's steps."""

import os
import signal

from harness import FLEXGATE, Stuck, processes
from harness.upkeep import Upkeep


class Aged(Upkeep):
    """Commands, and processes that start, use the program last given to `use`."""

    def __init__(self, **options):
        if "OLD_FLEXGATE" not in os.environ:
            raise Stuck("set OLD_FLEXGATE to the program of 59979ae")
        self.old = os.path.abspath(os.environ["OLD_FLEXGATE"])
        self.use(self.old)
        super().__init__(**options)

    def use(self, program):
        processes.FLEXGATE = program

    def launch(self, who, program=None):
        super().launch(who, program=program and [program])

    def restart(self, *names):
        self.stop(*names, how=signal.SIGTERM)
        self.start(*names)

    def upgrade_northmark(self):
        """Steps 3 to 5."""
        self.flexgate("admin", "back-up", self.state(self.leader()), "backup")
        self.use(FLEXGATE)
        self.restart(*self.members)
        self.healthy(*self.members)
        for name in self.schedulers:
            self.restart(name)
            self.expect(
                "the inputs",
                lambda: "transmission.m" in self.flexgate("inputs", check=False).stdout,
            )
