"""docs/operations.md, "A stolen key", while the old key still holds 64 idle connections to each replica.

The connections are opened after the revocation. With --scheduler the identity is the only scheduler's.
"""

import ssl

from lib import *

A, S = "a001", "scheduler-1"


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live([S])
    name, identity = (S, f"scheduler:{S}") if "--scheduler" in sys.argv else (A, f"area:{A}")
    old = shutil.copytree(TOP / name / "keys", TOP / "old-keys")
    c.stop(name)
    c.flexgate("admin", "revoke", identity, "--ca", "ca", "--note", "stolen")

    tls = ssl.create_default_context(cafile=old / "ca.pem")
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(old / "identity.pem")
    tls.set_alpn_protocols(["h2"])
    for port in c.ports.values():
        for _ in range(4 if CONTROL else 64):
            with suppress(OSError):
                plain = socket.create_connection(("127.0.0.1", port), timeout=5)
                CLEANUP.enter_context(tls.wrap_socket(plain, server_hostname="registry.flexgate"))

    c.issue(name, identity)
    if name == A:
        c.enrol(A, "--base", "2,0.5")
        c.flexgate("admin", "release", A, "--note", "new key")
    c.feed()
    c.start(name)
    cycle = c.close() if name == S else None
    if until(lambda: c.ended(cycle) if cycle else c.has_summary(A), 70):
        return True, f"{identity} is back with its new certificate"
    return (
        False,
        f"70 s after its new certificate, {identity} still can't connect: {c.log(name).splitlines()[-1][-130:]}",
    )


main(check)
