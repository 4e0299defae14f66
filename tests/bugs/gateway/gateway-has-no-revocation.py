"""A gateway turns away a master whose certificate was revoked, and still serves the others.

It has no setting for that, so the authority's list of revocations goes in the authority's file, as OpenSSL takes it.
It is appended in each usual form. One that can't be read must be refused.
With `--control` the unwanted master has another authority's certificate.
"""

import subprocess

from harness.control_room import certify, is_served
from harness.room import Gateway, Room
from harness.script import CONTROL, TOP, main

FOLDER = TOP / "gateway"


def revoke(holder):
    """The authority's list, in PEM and in DER."""
    (FOLDER / "index").touch()
    (FOLDER / "ca.cnf").write_text("[own]\ndatabase = index\ndefault_md = sha256\n")
    for step in f"-revoke {holder}.pem", "-gencrl -crldays 30 -out ca.crl":
        command = f"openssl ca -config ca.cnf -name own -cert ca.pem -keyfile ca.key {step}"
        subprocess.run(command.split(), cwd=FOLDER, check=True, capture_output=True)
    pem = (FOLDER / "ca.crl").read_bytes()
    return pem, subprocess.check_output(["openssl", "crl", "-outform", "DER"], input=pem)


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.stop_all()
    gateway.master.port = room.metrics[1]  # Ours, and no longer listening.
    for holder in ("ca", None), ("other", None), ("gateway", "ca"), ("scada", "ca"):
        certify(*holder)
    certify("retired", "other" if CONTROL else "ca")
    certify("lost", "ca")
    with (FOLDER / "config.toml").open("a") as config:
        config.write(
            'plain = true\n[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\nauthority = "trusted"\n'
        )
    authority = (FOLDER / "ca.pem").read_bytes()
    sound, damaged = {"no list": b"# M\xfcnchen\r\n" + authority}, {}
    if not CONTROL:
        (earlier, _), (pem, der) = revoke("lost"), revoke("retired")
        sound = {
            "PEM": sound["no list"] + pem,
            "DER": authority + der,
            "no newline": authority.rstrip() + earlier.rstrip() + pem.rstrip(),
            "DER before PEM": authority.rstrip() + der + earlier,
            "Windows' text": authority + b"\xef\xbb\xbf" + pem.replace(b"\n", b"\r\n"),
        }
        damaged = {
            "UTF-16": pem.decode().encode("utf-16"),
            "cut DER": der[:-9],
            "cut PEM": pem[:-90] + b"\n" + earlier,
        }
    for form, text in sound.items():
        (FOLDER / "trusted").write_bytes(text)
        room.start("gateway")
        room.expect("the gateway", lambda: room.health("gateway")[0])
        room.expect("the rightful master to be served", lambda: is_served("scada", gateway.port))
        if is_served("retired", gateway.port):
            return False, f"with {form}, a master with a revoked certificate starts data transfer"
        room.stop("gateway")
    for form, text in damaged.items():
        (FOLDER / "trusted").write_bytes(authority + text)
        if not room.flexgate(*gateway.command, "--check", check=False).returncode:
            return False, f"a list in {form} is passed over"
    return True, "only the rightful master is served"


main(check)
