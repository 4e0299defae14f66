"""Connections to the replicas, which keep away from revoked certificates and from other clusters.

`grpcio` doesn't show a client its server's certificate. But a replica's certificate also has a name
made from its serial number. So a plain TLS handshake finds the number, and gRPC then requires that
name, which no other certificate has.
"""

import contextlib
import socket
import ssl
import time
from collections.abc import Callable
from datetime import timedelta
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
# A certificate is issued this long after its "not before" date.
BACKDATED = timedelta(days=1)
# The two kinds of cluster. A rehearsal's identity begins with its kind.
LIVE, REHEARSAL = "live", "rehearsal"
# The serial numbers that say which revocation their issuer knew of. Later ones are higher.
AWARE = range(0x7AFE_C0DE << 96, 0x7AFE_C0DF << 96)


class Expectation(grpc.UnaryUnaryClientInterceptor):  # type: ignore[misc]  # grpcio has no types.
    """Names its cluster in each call, and the latest members that it has seen.

    A rehearsal, or a replica that was rolled back to former members, then turns the call away.
    """

    def __init__(self, is_for_rehearsal: bool = False) -> None:
        self._is_for_rehearsal = is_for_rehearsal
        self._cluster, self._is_pinned = "", False
        self._members = 0, 0

    def learn(self, answers: list[calls.Health], asked: int) -> None:
        """Takes the cluster of most of those `asked`, for good. In doubt, the earliest era's."""
        meant = [it for it in answers if it.cluster.startswith(REHEARSAL) == self._is_for_rehearsal]
        serving = [it for it in meant if it.serving and (it.era or it.members_since)]
        serving.sort(key=lambda it: (it.era, it.members_since))
        clusters = [it.cluster for it in serving]
        if clusters and not self._is_pinned:
            most = [it for it in clusters if 2 * clusters.count(it) > asked]
            self._is_pinned = any(most)
            if self._cluster != (most or clusters)[0]:
                self._cluster, self._members = (most or clusters)[0], (0, 0)
        if own := [it for it in serving if it.cluster == self._cluster]:
            least = own[0].era, own[0].members_since
            self._members = least if least[0] != self._members[0] else max(least, self._members)

    def intercept_unary_unary(
        self,
        continuation: Callable[..., grpc.Future],
        client_call_details: grpc.ClientCallDetails,
        request: object,
    ) -> grpc.Future:
        era, since = self._members
        cluster = self._cluster or (REHEARSAL if self._is_for_rehearsal else LIVE)
        metadata = [("flexgate-cluster", cluster), ("flexgate-members", f"{era}.{since}")]
        metadata[:0] = client_call_details.metadata or ()
        answer = continuation(client_call_details._replace(metadata=metadata), request)
        if client_call_details.method.endswith(("/Ping", "/Heartbeat")):
            answer.add_done_callback(self._note_members)
        return answer

    def _note_members(self, answer: grpc.Future) -> None:
        """Members can change sooner than all replicas are asked again."""
        if answer.code() == grpc.StatusCode.OK:
            reply = answer.result()
            health = calls.Health.FromString(reply) if isinstance(reply, bytes) else reply
            if isinstance(health, calls.Health) and health.era == self._members[0]:
                self._members = max(self._members, (health.era, health.members_since))


class Channels:
    """One gRPC channel for each replica that is in use."""

    def __init__(self, addresses: list[str], keys: Path, is_for_rehearsal: bool = False) -> None:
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
        self._expectation = Expectation(is_for_rehearsal)
        self._open: dict[str, tuple[x509.Certificate, grpc.Channel]] = {}
        self._notices: dict[str, x509.CertificateRevocationList] = {}
        self._asked_at = -float("inf")

    def get(self, address: str, timeout_s: float) -> grpc.Channel:
        """Raises `OSError` if the replica can't be reached, or its certificate is revoked."""
        if time.monotonic() - self._asked_at >= ASK_EVERY_S:
            self._ask_for_revocations()
        if address not in self._open:
            shown = self._certificate_at(address, timeout_s)
            name = f"{shown.serial_number:x}.{SERVER_NAME}"
            self._open[address] = shown, self._dial(address, name)
        shown, channel = self._open[address]
        if any(revokes(notice, shown) for notice in self._notices.values()):
            raise ConnectionRefusedError(f"the certificate at {address} is revoked")
        return grpc.intercept_channel(channel, self._expectation)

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

    def _certificate_at(self, address: str, timeout_s: float) -> x509.Certificate:
        host, _, port = address.rpartition(":")
        with (
            socket.create_connection((host.strip("[]"), int(port)), timeout_s) as plain,
            self._tls.wrap_socket(plain, server_hostname=SERVER_NAME) as tls,
        ):
            return x509.load_der_x509_certificate(tls.getpeercert(True) or b"")

    def _ask_for_revocations(self) -> None:
        """Asks every replica, since a thief would hide its own revocation."""
        with contextlib.ExitStack() as stack:
            channels = [stack.enter_context(self._dial(at, SERVER_NAME)) for at in self._addresses]
            method = "/flexgate.v1.Registry/ListRevocations"
            healths = []
            for answer in [it.unary_unary(method).future(b"", ASK_PATIENCE_S) for it in channels]:
                if answer.exception() is None:
                    revocations = calls.Revocations.FromString(answer.result())
                    healths.append(revocations.health)
                    for notice in revocations.notices:
                        if (signed := self._signed(notice)) is not None:
                            self._notices[notice] = signed
        self._expectation.learn(healths, len(self._addresses))
        self._asked_at = time.monotonic()

    def revoked_by(self, notice: str) -> list[int]:
        """The serial numbers in a notice, provided that the authority signed it."""
        return [it.serial_number for it in self._signed(notice) or []]

    def _signed(self, notice: str) -> x509.CertificateRevocationList | None:
        try:
            revoked = x509.load_pem_x509_crl(notice.encode())
        except ValueError:
            return None
        return revoked if revoked.is_signature_valid(self._authority_key) else None


def revokes(notice: x509.CertificateRevocationList, certificate: x509.Certificate) -> bool:
    """A notice names serial numbers, or a replica whose earlier certificates are all revoked."""
    serial = certificate.serial_number
    try:
        scope = notice.extensions.get_extension_for_class(x509.IssuingDistributionPoint).value
    except x509.ExtensionNotFound:
        return notice.get_revoked_certificate_by_serial_number(serial) is not None
    [uri] = scope.full_name or []
    *_, replica, kept = uri.value.split(":")
    [name] = certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    issued = certificate.not_valid_before_utc + BACKDATED
    least = notice.extensions.get_extension_for_class(x509.CRLNumber).value.crl_number
    until = notice.last_update_utc
    if least in AWARE and serial not in range(least, AWARE.stop):
        until = notice.next_update_utc or until
    return (
        name.value == bytes.fromhex(replica).decode() and kept != f"{serial:x}" and issued < until
    )
