"""Certificates under a script's own test authority."""

from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

PEM = serialization.Encoding.PEM
RENEWAL = x509.ObjectIdentifier("2.25.6129483170592837461")


def rotate(x, who, identity, *life):
    """`request`, `sign` and `accept`. Returns the certificate's file."""
    keys = x.folder(who) / "keys"
    x.flexgate("admin", "request", identity, "--keys", keys, "--out", f"{who}.csr")
    x.flexgate("admin", "sign", identity, f"{who}.csr", "--ca", "ca", "--out", f"{who}.crt", *life)
    x.flexgate("admin", "accept", f"{who}.crt", "--keys", keys)
    return f"{who}.crt"


def sign(keys, role, out, ago_s=0):
    """Fills the folder `out`, as a renewal by the replica with these `keys` would. False if that has no right to."""
    if not (keys / "renewer.pem").exists():
        return False
    signer = x509.load_pem_x509_certificate((keys / "renewer.pem").read_bytes())
    own = serialization.load_pem_private_key((keys / "identity.pem").read_bytes(), None)
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC) - timedelta(seconds=ago_s)
    second = int(now.timestamp())
    parts = {
        NameOID.ORGANIZATIONAL_UNIT_NAME: role,
        NameOID.COMMON_NAME: "other",
        NameOID.DN_QUALIFIER: f"1234 {second} {second + 3600}",
    }
    certificate = (
        x509.CertificateBuilder(
            signer.subject, x509.Name([x509.NameAttribute(*it) for it in parts.items()])
        )
        .public_key(key.public_key())
        .serial_number(0x1234)
        .not_valid_before(now - timedelta(days=1))
        .not_valid_after(now + timedelta(hours=1))
        .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, RENEWAL]), False)
        .sign(own, hashes.SHA256() if isinstance(own, ec.EllipticCurvePrivateKey) else None)
    )
    secret = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    out.mkdir(parents=True)
    (out / "ca.pem").write_bytes((keys / "ca.pem").read_bytes())
    (out / "identity.pem").write_bytes(
        secret + certificate.public_bytes(PEM) + signer.public_bytes(PEM)
    )
    return True
