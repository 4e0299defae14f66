"""What the scripts share. The names that most of them need are here, and the rest in their modules."""

from .api import Client, Failed, RegistryError, calls, records
from .cluster import Cluster
from .formats import PERIOD_S, iso, rows, rows_in, unix
from .processes import free_port, http
from .script import CLEANUP, CONTROL, FLEXGATE, TOP, Stuck, main, say
from .waiting import expect, until

__all__ = [
    "CLEANUP", "CONTROL", "FLEXGATE", "PERIOD_S", "TOP", "Client", "Cluster", "Failed",
    "RegistryError", "Stuck", "calls", "expect", "free_port", "http", "iso", "main", "records",
    "rows", "rows_in", "say", "unix", "until",
]  # fmt: skip
