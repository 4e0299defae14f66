"""Of five replicas, 4 is down and 3's key is revoked. A stand-in with that key answers at 3's address, and lists no revocations.

Twenty schedulers are the clients, since each starts its round of enquiries at a random replica. --control keeps replica 4 running.
"""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from replicas import CONTROL, FLEXGATE, Cluster, expect, main

CASE = """mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 220 1 1.05 0.95; 2 1 0 0 0 0 1 1 0 220 1 1.05 0.95];
mpc.gen = [1 0 0 99 -99 1 100 1 99 0];
mpc.branch = [1 2 0 0.01 0 0 0 0 0 0 1];
mpc.gencost = [2 0 0 2 20 0];
"""


def check():
    cluster = Cluster(replicas=5, areas=1)
    health, last_call = cluster.ping(3).SerializeToString(), {}
    cluster.stop(3)
    if not CONTROL:
        cluster.stop(4)

    def ping(_, context):
        last_call[context.auth_context()["x509_common_name"][0]] = time.monotonic()
        return health

    handlers = {"Ping": ping, "ListRevocations": lambda *_: b""}
    handlers = {name: grpc.unary_unary_rpc_method_handler(it) for name, it in handlers.items()}

    class Rest(grpc.GenericRpcHandler):
        def service(self, _):
            return grpc.unary_unary_rpc_method_handler(
                lambda _, context: context.abort(grpc.StatusCode.UNAVAILABLE, "later")
            )

    stand_in = grpc.server(
        ThreadPoolExecutor(4),
        [grpc.method_handlers_generic_handler("flexgate.v1.Registry", handlers), Rest()],
    )
    keys = cluster.top / "registry-3/keys"
    own = (keys / "identity.pem").read_bytes()
    stand_in.add_secure_port(
        f"127.0.0.1:{cluster.ports[3]}",
        grpc.ssl_server_credentials([(own, own)], (keys / "ca.pem").read_bytes(), True),
    )
    stand_in.start()
    schedulers, addresses = (
        [],
        json.dumps([f"127.0.0.1:{cluster.ports[n]}" for n in cluster.members]),
    )
    try:
        for n in range(20):
            folder = cluster.top / f"s{n}"
            cluster.issue(folder.name, f"scheduler:s{n}")
            (folder / "transmission.m").write_text(CASE)
            (folder / "interfaces.csv").write_text("area,bus\na001,2\n")
            (folder / "config.toml").write_text(
                f'folder = "."\nstate = "state"\nthreads = 1\n[registry]\nreplicas = {addresses}\nidentity = "keys"\n'
            )
            schedulers.append(
                subprocess.Popen(
                    [FLEXGATE, "scheduler", "--config", "config.toml"],
                    cwd=folder,
                    stderr=subprocess.DEVNULL,
                )
            )
        expect("every scheduler to call the stand-in", lambda: len(last_call) == 20)
        time.sleep(2)
        cluster.point_admin([1, 2, 5])
        cluster.flexgate("admin", "revoke", "replica:3", "--ca", "ca", "--note", "stolen")
        revoked_at = time.monotonic()
        time.sleep(92)
    finally:
        for process in schedulers:
            process.kill()
            process.wait()
        stand_in.stop(0)
    stayed = sorted(round(at - revoked_at) for at in last_call.values())
    return (
        stayed[-1] <= 63,
        f"{sum(it > 63 for it in stayed)} of 20 clients still called it after a minute; the last left after {stayed[-1]} s",
    )


main(check)
