"""A client for the flexgate registry. Run `generate` first, for the message classes."""

import copy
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
    grpc.StatusCode.UNKNOWN,
}
ORDERS = (calls.EnrolRequest, calls.SetStandingRequest, calls.AddTieRequest, calls.RemoveTieRequest)
FIRST_ATTEMPT_S = 3.0
WATCH_MS = 2000
MAX_WAIT_MS = 60_000
MAX_LISTED = 10_000
# The `seen` of each order that has had no final answer, by its replicas, method and bytes.
_UNANSWERED: dict[tuple[frozenset[str], str, bytes], int] = {}


class RegistryError(Exception):
    """A call failed. `failure` gives its kind, and the rule if the registry refused it."""

    def __init__(self, error: grpc.RpcError | OSError) -> None:
        # How long a busy replica asks to be left alone.
        self.retry_after_s = 0.0
        # That of an order. Another process that repeats the order must set it.
        self.seen: int | None = None
        if isinstance(error, OSError):
            super().__init__(str(error))
            self.code: grpc.StatusCode = grpc.StatusCode.UNAVAILABLE
            # No connection was made, so nothing was sent.
            self.failure = calls.Failure(unavailable=str(error))
        else:
            super().__init__(error.details())
            self.code = error.code()
            metadata = dict(error.trailing_metadata() or ())
            self.retry_after_s = int(metadata.get("grpc-retry-pushback-ms", 0)) / 1000
            self.failure = calls.Failure.FromString(metadata.get("grpc-status-details-bin", b""))
            if self.code == grpc.StatusCode.OUT_OF_RANGE:
                self.failure.invalid = str(self)
            elif self.failure.WhichOneof("kind") is None:
                self.failure.unknown = str(self)


class Client:
    """Calls the replicas in the `[registry]` table of a flexgate config file."""

    def __init__(self, config: Path | str, timeout_s: float = 30) -> None:
        table = tomllib.loads(Path(config).read_text(encoding="utf-8"))["registry"]
        self._addresses = list(table["replicas"])
        random.shuffle(self._addresses)
        keys = Path(config).parent / table["identity"]
        self._channels = Channels(self._addresses, keys, table.get("rehearsal", False))
        self._home = 0
        self._timeout_s = timeout_s

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._channels.close()

    def call(self, method: str, request: Message, reply: type[Reply]) -> Reply:
        """Makes any call of registry.proto, going round the replicas until one answers.

        If it gives up after an attempt that may have taken effect, the failure is `unknown`.
        An order with no `seen` is given the present revision, so no repeat can undo a later one.
        Until it has had a final answer, the same order from this process gets the same revision.
        """
        if not isinstance(request, ORDERS) or request.HasField("seen"):
            return self._send(method, request, reply)
        key = (frozenset(self._addresses), method, request.SerializeToString(deterministic=True))
        request = copy.deepcopy(request)
        seen = _UNANSWERED.get(key)
        request.seen = _UNANSWERED[key] = self.overview().revision if seen is None else seen
        try:
            answer = self._send(method, request, reply)
        except RegistryError as error:
            error.seen = request.seen
            if error.code not in TRANSIENT:
                _UNANSWERED.pop(key, None)
            raise
        _UNANSWERED.pop(key, None)
        return answer

    def _send(self, method: str, request: Message, reply: type[Reply]) -> Reply:
        wait_s = min(getattr(request, "wait_ms", 0), MAX_WAIT_MS) / 1000
        deadline = time.monotonic() + wait_s + self._timeout_s
        attempt_s, in_doubt = FIRST_ATTEMPT_S, False
        while True:
            address = self._addresses[self._home]
            try:
                # Only a call may need longer. A handshake is what finds a replica silent.
                channel = self._channels.get(address, FIRST_ATTEMPT_S)
                send = channel.unary_unary(f"/flexgate.v1.Registry/{method}")
                limit_s = max(attempt_s, wait_s + attempt_s / 3)
                answer: Reply = reply.FromString(send(request.SerializeToString(), limit_s))
                return answer
            except (grpc.RpcError, OSError) as error:
                failed = RegistryError(error)
                if failed.code not in TRANSIENT:
                    raise failed from None
                self._channels.drop(address)
                self._home = (self._home + 1) % len(self._addresses)
                in_doubt |= failed.failure.HasField("unknown")
                if time.monotonic() > deadline:
                    if in_doubt:
                        failed.failure.unknown = str(failed)
                    raise failed from None
                if failed.code == grpc.StatusCode.DEADLINE_EXCEEDED:
                    attempt_s *= 2
                time.sleep(max(0.05, failed.retry_after_s * random.uniform(1, 1.5)))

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
        delay_s = 0
        while True:
            view = self.call("Watch", request, records.AreaView)
            # A delay of the gate raises no revision, so it shows when the wait runs out.
            if (view.revision, view.cycle.delay_s) != (request.after, delay_s):
                request.after, delay_s = view.revision, view.cycle.delay_s
                yield view

    def setpoints(self, area: str, cycle: int) -> calls.Setpoints:
        """An area's (P, Q) series in a cycle's schedule."""
        request = calls.ReadSetpointsRequest(area=area, cycle=cycle)
        return self.call("ReadSetpoints", request, calls.Setpoints)

    def statement(self, since: str, until: str, area: str | None = None) -> Iterator[records.Line]:
        """What areas delivered and are owed in the periods between two RFC 3339 times."""
        request = calls.ReadStatementRequest(since=since, until=until, area=area)
        while True:
            page = self.call("ReadStatement", request, calls.Statement)
            yield from page.lines
            if not page.more:
                return
            request.since = page.until

    def inputs(self, version: int | None = None) -> dict[str, bytes]:
        """The schedulers' input files: the newest, or those that a schedule names."""
        request = calls.ReadInputsRequest(version=version)
        files = self.call("ReadInputs", request, records.Inputs).files
        fetches = {name: calls.FetchRequest(digests=[it.digest]) for name, it in files.items()}
        return {
            name: self.call("Fetch", fetch, calls.Payloads).payloads[0]
            for name, fetch in fetches.items()
            if files[name].HasField("digest")
        }

    def timeline(self, area: str, cycle: int) -> list[records.Event]:
        """What happened to an area and to the gate during a cycle, in order."""
        span = calls.Span(first_cycle=cycle, last_cycle=cycle, limit=MAX_LISTED)
        request = calls.ListEventsRequest(span=span, area=area)
        events: list[records.Event] = []
        while True:
            page = self.call("ListEvents", request, calls.Events)
            events[:0] = page.items
            if not page.more:
                return events
            request.span.before = events[0].revision
