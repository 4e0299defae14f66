"""Connections to the replicas, which keep away from revoked certificates.

`grpcio` doesn't show a client its server's certificate. But a replica's certificate also has a name
made from its serial number. So a plain TLS handshake finds the number, and gRPC then requires that
name, which no other certificate has.
"""

import contextlib
import socket
import ssl
import time
from pathlib import Path

import grpc
import registry_pb2 as calls
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey

SERVER_NAME = "registry.flexgate"
OPTIONS = [("grpc.max_receive_message_length", 64 << 20)]
ASK_EVERY_S = 30.0
# A client that can reach only one replica must still be able to use it.
ASK_PATIENCE_S = 3.0


class Channels:
    """One gRPC channel for each replica that is in use."""

    def __init__(self, addresses: list[str], keys: Path) -> None:
        authority, identity = keys / "ca.pem", keys / "identity.pem"
        own = identity.read_bytes()
        self._credentials = grpc.ssl_channel_credentials(authority.read_bytes(), own, own)
        self._tls = ssl.create_default_context(cafile=authority)
        # From Python 3.13 the default also asks for extensions that only a public authority needs.
        self._tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self._tls.load_cert_chain(identity)
        key = x509.load_pem_x509_certificate(authority.read_bytes()).public_key()
        if not isinstance(key, EllipticCurvePublicKey):
            raise ValueError(f"{authority} is not the certificate of a flexgate authority")
        self._authority_key = key
        self._addresses = addresses
        self._open: dict[str, tuple[int, grpc.Channel]] = {}
        self._revoked: set[int] = set()
        self._asked_at = -float("inf")

    def get(self, address: str, timeout_s: float) -> grpc.Channel:
        """Raises `OSError` if the replica can't be reached, or its certificate is revoked."""
        if time.monotonic() - self._asked_at >= ASK_EVERY_S:
            self._ask_for_revocations()
        if address not in self._open:
            serial = self._serial_at(address, timeout_s)
            self._open[address] = serial, self._dial(address, f"{serial:x}.{SERVER_NAME}")
        serial, channel = self._open[address]
        if serial in self._revoked:
            raise ConnectionRefusedError(f"the certificate at {address} is revoked")
        return channel

    def drop(self, address: str) -> None:
        """Call after a failure, since the replica may come back with a new certificate."""
        if opened := self._open.pop(address, None):
            opened[1].close()

    def close(self) -> None:
        for address in self._addresses:
            self.drop(address)

    def _dial(self, address: str, name: str) -> grpc.Channel:
        options = [*OPTIONS, ("grpc.ssl_target_name_override", name)]
        return grpc.secure_channel(address, self._credentials, options)

    def _serial_at(self, address: str, timeout_s: float) -> int:
        host, _, port = address.rpartition(":")
        with (
            socket.create_connection((host.strip("[]"), int(port)), timeout_s) as plain,
            self._tls.wrap_socket(plain, server_hostname=SERVER_NAME) as tls,
        ):
            return x509.load_der_x509_certificate(tls.getpeercert(True) or b"").serial_number

    def _ask_for_revocations(self) -> None:
        """Asks every replica, since a thief would hide its own revocation."""
        with contextlib.ExitStack() as stack:
            channels = [stack.enter_context(self._dial(at, SERVER_NAME)) for at in self._addresses]
            method = "/flexgate.v1.Registry/ListRevocations"
            for answer in [it.unary_unary(method).future(b"", ASK_PATIENCE_S) for it in channels]:
                if answer.exception() is None:
                    for notice in calls.Revocations.FromString(answer.result()).notices:
                        self._revoked.update(self.revoked_by(notice))
        self._asked_at = time.monotonic()

    def revoked_by(self, notice: str) -> list[int]:
        """The serial numbers in a notice, provided that the authority signed it."""
        try:
            revoked = x509.load_pem_x509_crl(notice.encode())
        except ValueError:
            return []
        is_signed = revoked.is_signature_valid(self._authority_key)
        return [it.serial_number for it in revoked] if is_signed else []
