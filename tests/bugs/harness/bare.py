"""Replicas that all serve, with days of four periods and nothing enrolled."""

from .fleet import after_next
from .formats import iso
from .registry import Registry


class Bare(Registry):
    STEP_S, CLIENT_S = 30, 15

    def __init__(self, **options):
        super().__init__(["--start", iso(after_next()), "--periods", 4], **options)
        self.expect("every replica to serve", lambda: all(self.ping(n).serving for n in self.ports))
