"""A gateway turns away a source or master under a revoked authority, though that is still in the authority's file.

`ca` certified `old`, which certified `below`. `old` is revoked, and `new` has its name and another key.
Each peer sends only its own certificate. With `--control` the file has neither `old` nor `below`.
"""

import socket
import ssl
import subprocess

from harness.control_room import certify, is_served
from harness.room import Gateway, Room
from harness.script import CONTROL, TOP, main

FOLDER = TOP / "gateway"
AUTHORITIES = {
    "old": ("sub", "ca"),
    "new": ("sub", "ca"),
    "below": ("below", "old"),
    "beside": ("beside", "new"),
}


def openssl(command):
    subprocess.run(["openssl", *command.split()], cwd=FOLDER, check=True, capture_output=True)


def make_certificates():
    certify("ca")
    certify("gateway", "ca")
    for it, (name, issuer) in AUTHORITIES.items():
        openssl(
            f"req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -keyout {it}.key -out {it}.pem"
            f" -CA {issuer}.pem -CAkey {issuer}.key"
        )
        certify(f"of-{it}", it)
    (FOLDER / "index").touch()
    (FOLDER / "ca.cnf").write_text("[own]\ndatabase = index\ndefault_md = sha256\n")
    for step in "-revoke old.pem", "-gencrl -crldays 30 -out list.pem":
        openssl(f"ca -config ca.cnf -name own -cert ca.pem -keyfile ca.key {step}")
    parts = ["below", "old"] * (not CONTROL) + ["ca", "new", "beside", "list"]
    (FOLDER / "trusted").write_text("".join((FOLDER / f"{it}.pem").read_text() for it in parts))


def is_polled(holder, listener):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(FOLDER / f"{holder}.pem", FOLDER / f"{holder}.key")
    with listener.accept()[0] as plain:
        plain.settimeout(20)
        try:
            with context.wrap_socket(plain, server_side=True) as peer:
                return bool(peer.recv(6))
        except OSError:
            return False


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.stop_all()
    gateway.master.port = room.metrics[1]  # Ours, and no longer listening.
    make_certificates()
    listener, config = socket.create_server(("127.0.0.1", 0)), FOLDER / "config.toml"
    listener.settimeout(60)
    config.write_text(
        config.read_text().replace(f':{gateway.door}"', f':{listener.getsockname()[1]}"')
        + '[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\nauthority = "trusted"\n'
    )
    room.start("gateway")
    room.expect("the gateway", lambda: room.health("gateway")[0])
    sources = [it for it in AUTHORITIES if is_polled(f"of-{it}", listener)]
    masters = [it for it in AUTHORITIES if is_served(f"of-{it}", gateway.port)]
    return sources == masters == [
        "new",
        "beside",
    ], f"it takes sources of {sources}, masters of {masters}"


main(check)
