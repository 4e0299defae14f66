"""Reads failures as gRPC's standard has a client read them. With $GRPCURL set, it asks that Go client too. The control's calls succeed.

`grpc-status-details-bin` is a google.rpc.Status, whose code (field 1) must not contradict `grpc-status`. grpc-go checks that,
and turns a contradiction into INTERNAL.
"""

import os
import subprocess

from google.protobuf import empty_pb2, unknown_fields
from lib import CONTROL, PROTO, Exchange, calls, grpc, main


def check():
    exchange = Exchange()
    exchange.enrol("a1")
    exchange.identity("viewer", "viewer:one")
    channel, keys = exchange.direct("viewer", 1).channel, exchange.top / "viewer/keys"
    cases = (
        [("Watch", calls.WatchRequest(area="a1"), '{"area": "a1"}')]
        if CONTROL
        else [
            ("Watch", calls.WatchRequest(area="nobody"), '{"area": "nobody"}'),
            ("Close", calls.CloseRequest(cycle=1), '{"cycle": 1}'),
            ("ReadFrozen", calls.ReadFrozenRequest(cycle=1), '{"cycle": 1}'),
            (
                "Receive",
                calls.ReceiveRequest(area="a1", cycle=1, wait_ms=200),
                '{"area": "a1", "cycle": 1, "wait_ms": 200}',
            ),
        ]
    )
    faults = []
    for method, request, text in cases:
        try:
            channel.unary_unary(f"/flexgate.v1.Registry/{method}")(request.SerializeToString(), 10)
        except grpc.RpcError as error:
            details = dict(error.trailing_metadata()).get("grpc-status-details-bin")
            fields = unknown_fields.UnknownFieldSet(empty_pb2.Empty.FromString(details or b""))
            code = next((it.data for it in fields if (it.field_number, it.wire_type) == (1, 0)), 0)
            if details and code != error.code().value[0]:
                faults.append(f"{method}: {error.code().name}, with details whose code is {code}")
        if program := os.environ.get("GRPCURL"):
            words = [
                "-cacert",
                keys / "ca.pem",
                "-cert",
                keys / "identity.pem",
                "-key",
                keys / "identity.pem",
                "-servername",
                "registry.flexgate",
                "-import-path",
                PROTO,
                "-proto",
                "registry.proto",
                "-d",
                text,
                f"127.0.0.1:{exchange.ports[1]}",
                f"flexgate.v1.Registry/{method}",
            ]
            if (
                "Code: Internal"
                in subprocess.run(
                    [program, *words], capture_output=True, text=True, timeout=20
                ).stderr
            ):
                faults.append("grpcurl gets INTERNAL")
    return not faults, "; ".join(faults) or "no status contradicts its details"


main(check)
