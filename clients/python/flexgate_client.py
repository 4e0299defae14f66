"""A client for the flexgate registry. Run `generate` first, for the message classes."""

import random
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Self, TypeVar

import grpc
import records_pb2 as records
import registry_pb2 as calls
from flexgate_channels import Channels
from google.protobuf.message import Message

Reply = TypeVar("Reply", bound=Message)

TRANSIENT = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.INTERNAL,
}
FIRST_ATTEMPT_S = 3.0
WATCH_MS = 2000


class RegistryError(Exception):
    """A call failed. `failure` gives its kind, and the rule if the registry refused it."""

    def __init__(self, error: grpc.RpcError | OSError) -> None:
        if isinstance(error, OSError):
            super().__init__(str(error))
            self.code: grpc.StatusCode = grpc.StatusCode.UNAVAILABLE
            metadata = {}
        else:
            super().__init__(error.details())
            self.code = error.code()
            metadata = dict(error.trailing_metadata() or ())
        self.failure = calls.Failure.FromString(metadata.get("grpc-status-details-bin", b""))


class Client:
    """Calls the replicas in the `[registry]` table of a flexgate config file."""

    def __init__(self, config: Path | str, timeout_s: float = 30) -> None:
        table = tomllib.loads(Path(config).read_text(encoding="utf-8"))["registry"]
        self._addresses = list(table["replicas"])
        random.shuffle(self._addresses)
        self._channels = Channels(self._addresses, Path(config).parent / table["identity"])
        self._home = 0
        self._timeout_s = timeout_s

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._channels.close()

    def call(self, method: str, request: Message, reply: type[Reply]) -> Reply:
        """Makes any call of registry.proto, going round the replicas until one answers.

        After a failure that is not the registry's own answer, a write may have taken effect.
        """
        deadline = time.monotonic() + self._timeout_s
        attempt_s = FIRST_ATTEMPT_S
        while True:
            address = self._addresses[self._home]
            try:
                channel = self._channels.get(address, attempt_s)
                send = channel.unary_unary(f"/flexgate.v1.Registry/{method}")
                answer: Reply = reply.FromString(send(request.SerializeToString(), attempt_s))
                return answer
            except (grpc.RpcError, OSError) as error:
                failed = RegistryError(error)
                if failed.code not in TRANSIENT or time.monotonic() > deadline:
                    raise failed from None
                if failed.code == grpc.StatusCode.DEADLINE_EXCEEDED:
                    attempt_s *= 2
            self._channels.drop(address)
            self._home = (self._home + 1) % len(self._addresses)
            time.sleep(0.05)

    def overview(self) -> records.Overview:
        """The cycle, and every area that this identity may read."""
        return self.call("WatchFleet", calls.WatchFleetRequest(), records.Overview)

    def alarms(self) -> dict[str, list[str]]:
        """Each area in alarm, with what it says is wrong and then what the registry finds."""
        areas = (it for it in self.overview().areas if it.standing != records.STANDING_RETIRED)
        found = {it.area: [*it.alarms.values(), *it.findings] for it in areas}
        return {area: texts for area, texts in found.items() if texts}

    def watch(self, area: str) -> Iterator[records.AreaView]:
        """An area's view now, and again whenever its records or the gate change."""
        request = calls.WatchRequest(area=area, wait_ms=WATCH_MS)
        while True:
            view = self.call("Watch", request, records.AreaView)
            if view.revision != request.after:
                request.after = view.revision
                yield view

    def setpoints(self, area: str, cycle: int) -> calls.Setpoints:
        """An area's (P, Q) series in a cycle's schedule."""
        request = calls.ReadSetpointsRequest(area=area, cycle=cycle)
        return self.call("ReadSetpoints", request, calls.Setpoints)

    def timeline(self, area: str, cycle: int) -> list[records.Event]:
        """What happened to an area and to the gate during a cycle, in order."""
        span = calls.Span(first_cycle=cycle, last_cycle=cycle, limit=10_000)
        request = calls.ListEventsRequest(span=span, area=area)
        return list(self.call("ListEvents", request, calls.Events).items)
