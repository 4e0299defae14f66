"""To revoke a peer, append the authority's CRL to its file, and restart (docs/gateway.md).

The list is in DER, as authorities publish it. With `--no-newline` it is in PEM, but the authority's file
doesn't end in a newline. A refusal would do too. `--control` appends PEM after a newline.
"""

import socket
import subprocess
import sys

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
    authority, crl = ((FOLDER / it).read_bytes() for it in ("ca.pem", "ca.crl"))
    if not CONTROL and "--no-newline" in sys.argv:
        authority = authority.rstrip()
    elif not CONTROL:
        crl = subprocess.check_output(["openssl", "crl", "-outform", "DER"], input=crl)
    (FOLDER / "ca.pem").write_bytes(authority + crl)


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
    for holder in ("ca", None), ("gateway", "ca"), ("scada", "ca"):
        certify(*holder)
    certify("retired", "ca")
    plain = (FOLDER / "ca.pem").read_bytes()
    revoke("retired")
    with (FOLDER / "config.toml").open("a") as config:
        config.write(
            'plain = true\n[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\nauthority = "ca.pem"\n'
        )
    checked = room.flexgate(*gateway.command, "--check", check=False)
    if checked.returncode:
        return not CONTROL, f"the file is refused: {checked.stderr}"
    room.start("gateway")
    room.expect("the gateway", lambda: room.health("gateway")[0])
    (FOLDER / "ca.pem").write_bytes(plain)  # Our masters read it too.
    room.expect("the rightful master to be served", lambda: is_served("scada", gateway.port))
    if is_served("retired", gateway.port):
        return (
            False,
            f"the revoked master is served. --check said: {checked.stdout + checked.stderr}",
        )
    return True, "only the rightful master is served"


main(check)
