"""Connections that never finish a TLS handshake push out a certified master that has started data transfer.

The control room has two connections from one address. 31 other loopback addresses each open one, and send nothing.
In `--control` all 31 come from one address.
"""

import socket
import time

from harness.control_room import certify, client_context
from harness.room import Gateway, Room
from harness.script import CONTROL, TOP, main


def is_open(peer):
    peer.settimeout(0.5)
    try:
        while peer.recv(65536):
            pass
    except TimeoutError:
        return True
    except OSError:
        pass
    return False


def check():
    room = Room()
    gateway = Gateway(room, "gateway", "t", "t", room.source(), {})
    room.stop_all()
    gateway.master.port = room.metrics[1]  # Ours, and no longer listening.
    for holder in ("ca", None), ("gateway", "ca"), ("scada", "ca"):
        certify(*holder)
    with (TOP / "gateway/config.toml").open("a") as config:
        config.write(
            'plain = true\n[tls]\ncertificate = "gateway.pem"\nkey = "gateway.key"\nauthority = "ca.pem"\n'
        )
    room.start("gateway")
    room.expect("the gateway", lambda: room.health("gateway")[0])
    dial = lambda host: socket.create_connection(
        ("127.0.0.1", gateway.port), 5, (f"127.0.0.{host}", 0)
    )
    masters = [
        client_context("scada").wrap_socket(dial(1), server_hostname="127.0.0.1") for _ in range(2)
    ]
    for it in masters:
        it.sendall(bytes.fromhex("680407000000"))
    time.sleep(0.5)
    strangers = [dial(2 if CONTROL else 2 + n) for n in range(31)]
    time.sleep(1)
    left = sum(map(is_open, masters))
    return (
        left == 2,
        f"{left} of 2 masters are still connected, after {len(strangers)} idle connections",
    )


main(check)
