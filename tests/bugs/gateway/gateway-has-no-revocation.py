"""A gateway turns away a master whose certificate was revoked, and still serves the others.

It has no setting for that, so the authority's list of revocations goes in the authority's file, as OpenSSL takes it.
With `--control` the unwanted master has another authority's certificate.
"""

import socket
import subprocess

from harness.control_room import certify, client_context
from harness.iec104 import START, STARTED
from harness.room import Gateway, Room
from harness.script import CONTROL, TOP, main

FOLDER = TOP / "gateway"


def revoke(holder):
    (FOLDER / "index").touch()
    (FOLDER / "ca.cnf").write_text("[own]\ndatabase = index\ndefault_md = sha256\n")
    for step in f"-revoke {holder}.pem", "-gencrl -crldays 30 -out ca.crl":
        command = f"openssl ca -config ca.cnf -name own -cert ca.pem -keyfile ca.key {step}"
        subprocess.run(command.split(), cwd=FOLDER, check=True, capture_output=True)
    with (FOLDER / "ca.pem").open("a") as authority:
        authority.write((FOLDER / "ca.crl").read_text())


def is_served(holder, port):
    try:
        with (
            socket.create_connection(("127.0.0.1", port), 20) as plain,
            client_context(holder).wrap_socket(plain, server_hostname="127.0.0.1") as peer,
        ):
            peer.sendall(bytes([0x68, 4, START, 0, 0, 0]))
            return peer.recv(6)[2:3] == bytes([STARTED])
    except OSError:
        return False


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.stop_all()
    gateway.master.port = room.metrics[1]  # Ours, and no longer listening.
    for holder in ("ca", None), ("other", None), ("gateway", "ca"), ("scada", "ca"):
        certify(*holder)
    certify("retired", "other" if CONTROL else "ca")
    if not CONTROL:
        revoke("retired")
    with (FOLDER / "config.toml").open("a") as config:
        config.write(
            'plain = true\n[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\nauthority = "ca.pem"\n'
        )
    room.start("gateway")
    room.expect("the gateway", lambda: room.health("gateway")[0])
    room.expect("the rightful master to be served", lambda: is_served("scada", gateway.port))
    if is_served("retired", gateway.port):
        return False, "a master with a revoked certificate starts data transfer"
    return True, "only the rightful master is served"


main(check)
