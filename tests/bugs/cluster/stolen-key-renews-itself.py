"""A certificate lasts as long as `sign` said.

A scheduler's `keys` are copied, as into a backup. The scheduler renews its certificate of two minutes, for a new key.
Whoever has the copy then renews the replaced certificate too, and reads the grid after its end. With `--control` the copy isn't renewed.
"""

import shutil
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from harness import CONTROL, TOP, Failed, calls, cases, expect, main, say
from harness.api import Caller
from harness.grids import Exchange
from harness.signing import rotate

PEM = serialization.Encoding.PEM


def check():
    x, keys, copy = Exchange(), TOP / "scheduler/keys", TOP / "copy/keys/identity.pem"
    rotate(x, "scheduler", "scheduler:s", "--minutes", 2)
    shutil.copytree(keys, copy.parent)
    first = x509.load_pem_x509_certificate(copy.read_bytes())
    x.begin({"transmission.m": cases.FOUR_BUSES})
    expect(
        "the scheduler's renewal",
        lambda: (keys / "identity.pem").read_bytes() != copy.read_bytes(),
        110,
    )
    time.sleep(3)
    try:
        if not CONTROL:
            key = ec.generate_private_key(ec.SECP256R1())
            request = x509.CertificateSigningRequestBuilder(first.subject).sign(
                key, hashes.SHA256()
            )
            answer = Caller(x, "copy").call(
                "Renew", calls.RenewRequest(request=request.public_bytes(PEM).decode())
            )
            secret = key.private_bytes(
                PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
            copy.write_bytes(secret + answer.certificates.encode())
            say("the replaced certificate was renewed again")
        time.sleep(max(0, first.not_valid_after_utc.timestamp() + 10 - time.time()))
        inputs = Caller(x, "copy").call("ReadInputs", calls.ReadInputsRequest(), 5)
    except Failed as error:
        x.overview()
        return True, f"the copy gets {str(error)[:100]}"
    x.run("status")
    return (
        False,
        f"10 s after the copied certificate's end, its holder reads {list(inputs.files)}, beside the real scheduler",
    )


main(check)
