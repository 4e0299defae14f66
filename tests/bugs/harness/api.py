"""The registry's gRPC API: its messages, the project's Python client, and a plain one."""

import copy
import os
import random
import subprocess
import sys
import time

from .script import CLEANUP, ROOT, TOP

os.environ.update(GRPC_VERBOSITY="NONE", GRPC_ENABLE_FORK_SUPPORT="0")
_protos, _stubs = ROOT / "crates/protocol/proto", TOP / "stubs"
_stubs.mkdir()
_protoc = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={_protos}"]
subprocess.run([*_protoc, f"--python_out={_stubs}", *_protos.glob("*.proto")], check=True)
sys.path[:0] = [str(_stubs), str(ROOT / "clients/python")]

import grpc
import records_pb2 as records
import registry_pb2 as calls
from flexgate_client import ORDERS
from flexgate_client import Client as Client
from flexgate_client import RegistryError as RegistryError

REPLIES = {
    it.name: getattr(calls, it.output_type.name, None) or getattr(records, it.output_type.name)
    for it in calls.DESCRIPTOR.services_by_name["Registry"].methods
}
OPTIONS = [
    ("grpc.ssl_target_name_override", "registry.flexgate"),
    ("grpc.max_receive_message_length", 64 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.min_reconnect_backoff_ms", 1000),
    ("grpc.max_reconnect_backoff_ms", 200),
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
]


class Failed(Exception):
    """A `Caller`'s attempt failed. It is decoded apart from the project's client."""

    def __init__(self, error):
        details = dict(error.trailing_metadata() or ()).get("grpc-status-details-bin", b"")
        failure = calls.Failure.FromString(details)
        self.code, self.kind = error.code(), failure.WhichOneof("kind") or "unknown"
        super().__init__(f"{self.kind}: {error.details()}")


class Caller:
    """One identity, on plain grpcio. `at` makes one attempt at one replica, and `call` goes round them."""

    def __init__(self, registry, name):
        keys = registry.folder(name) / "keys"
        own = (keys / "identity.pem").read_bytes()
        self.credentials = grpc.ssl_channel_credentials((keys / "ca.pem").read_bytes(), own, own)
        self.registry, self.channels, self.home = registry, {}, random.randrange(60)
        CLEANUP.callback(lambda: [it.close() for it in list(self.channels.values())])

    def at(self, replica, method, request, timeout_s=5):
        if replica not in self.channels:
            address = self.registry.address(replica)
            self.channels[replica] = grpc.secure_channel(address, self.credentials, OPTIONS)
        send = self.channels[replica].unary_unary(f"/flexgate.v1.Registry/{method}")
        try:
            return REPLIES[method].FromString(send(request.SerializeToString(), timeout_s))
        except grpc.RpcError as error:
            raise Failed(error) from None

    def with_seen(self, request):
        """An order names the revision from before its first attempt."""
        if isinstance(request, ORDERS) and not request.HasField("seen"):
            request = copy.deepcopy(request)
            request.seen = self.call("WatchFleet", calls.WatchFleetRequest()).revision
        return request

    def call(self, method, request, patience_s=None, attempt_s=None):
        request = self.with_seen(request)
        deadline = time.monotonic() + (patience_s or self.registry.CALL_S)
        attempt_s = attempt_s or self.registry.ATTEMPT_S
        while True:
            members = self.registry.members
            try:
                return self.at(members[self.home % len(members)], method, request, attempt_s)
            except Failed as failed:
                if failed.kind not in ("unknown", "unavailable") or time.monotonic() > deadline:
                    raise
            self.home += 1
            time.sleep(0.03)
