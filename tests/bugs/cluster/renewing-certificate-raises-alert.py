"""`certificates_ending` counts a first certificate that its process is about to renew by itself.

The area's certificate lasts 20 days, and is renewed after 10. In the control it lasts 365.
"""

import time

from harness import CONTROL, Cluster, http, main


def check():
    x = Cluster(areas=1, with_ties=False)
    x.flexgate("admin", "request", "area:a001", "--keys", "a001/keys", "--out", "new.csr")
    x.flexgate(
        "admin",
        "sign",
        "area:a001",
        "new.csr",
        "--ca",
        "ca",
        "--out",
        "new.crt",
        "--days",
        365 if CONTROL else 20,
    )
    x.flexgate("admin", "accept", "new.crt", "--keys", "a001/keys")
    x.go_live()
    time.sleep(35)
    lines = [it for n in x.members for it in http(x.metrics[n], "/metrics")[1].splitlines()]
    ending = max(
        int(it.split()[1]) for it in lines if it.startswith("flexgate_registry_certificates_ending")
    )
    return (
        ending == 0,
        f"certificates_ending is {ending}, and the area warns {list(x.status('a001')['warnings'].values())}",
    )


main(check)
