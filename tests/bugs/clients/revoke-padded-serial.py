"""K3, O4: `Revoke` acknowledges a serial number in lower-case hex with a leading zero, and revokes nothing."""

from cryptography import x509
from lib import *


def check():
    exchange = Exchange(periods=4)
    # One certificate in sixteen has a serial whose first byte is under 0x10, which openssl prints with a zero in front.
    for n in range(300):
        exchange.identity(f"v{n}", f"viewer:v{n}")
        certificate = x509.load_pem_x509_certificate(
            (exchange.top / f"v{n}/keys/identity.pem").read_bytes()
        )
        serial = f"{certificate.serial_number:x}"
        if len(serial) % 2:
            break
    else:
        raise Stuck("no such serial came up")
    viewer, serial = exchange.client(f"v{n}"), serial if CONTROL else "0" + serial
    request = calls.RevokeRequest(
        serial=serial, expires=iso(certificate.not_valid_after_utc.timestamp()), note="stolen"
    )
    try:
        exchange.admin.call("Revoke", request, calls.Done)
    except RegistryError as error:
        return True, f"the order was not acknowledged: {error}"
    try:
        viewer.overview()
    except RegistryError as error:
        return kind(error) == "denied", f"after the revocation a read is {kind(error)}"
    return (
        False,
        f"the revocation of {serial} was acknowledged, and its holder still reads everything",
    )


main(check)
