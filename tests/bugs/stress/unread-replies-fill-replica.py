"""One area's client asks for its own summary, within its rate, and doesn't read the replies. The control reads them.

It speaks HTTP/2 by hand, since a gRPC library takes in whole replies. `--to-the-end` goes on until a replica exits.
"""

import select
import ssl
import struct

from lib import *

A = "a001"
RUN_S = 900 if "--to-the-end" in sys.argv else 60
MOST_MB = 400  # 16 calls at once, of 2 MB each, need a tenth of this.
DATA, HEADERS, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 4, 6, 8


def frame(kind, flags, stream, body=b""):
    return len(body).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + body


class Line:
    def __init__(self, port, keys):
        tls = ssl.create_default_context(cafile=keys / "ca.pem")
        tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        tls.load_cert_chain(keys / "identity.pem")
        tls.set_alpn_protocols(["h2"])
        plain = socket.create_connection(("127.0.0.1", port), timeout=5)
        self.socket = CLEANUP.enter_context(
            tls.wrap_socket(plain, server_hostname="registry.flexgate")
        )
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
        if CONTROL:
            self.socket.sendall(frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30)))
        self.calls, self.unread = 0, b""

    def fetch(self, digests):
        fields = {
            ":method": "POST",
            ":scheme": "https",
            ":path": "/flexgate.v1.Registry/Fetch",
            ":authority": "registry.flexgate",
            "content-type": "application/grpc",
            "te": "trailers",
        }
        head = b"".join(
            bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode()
            for k, v in fields.items()
        )
        body, stream = calls.FetchRequest(digests=digests).SerializeToString(), 2 * self.calls + 1
        self.calls += 1
        self.socket.sendall(
            frame(HEADERS, 4, stream, head)
            + frame(DATA, 1, stream, struct.pack(">BI", 0, len(body)) + body)
        )
        if CONTROL:
            self.socket.sendall(frame(WINDOW_UPDATE, 0, stream, struct.pack(">I", 8 << 20)))

    def keep_alive(self):
        while self.socket.pending() or select.select([self.socket], [], [], 0.02)[0]:
            self.socket.settimeout(0.05)
            try:
                piece = self.socket.recv(1 << 20)
            except TimeoutError:
                return
            if not piece:
                raise ConnectionResetError
            self.unread += piece
            while len(self.unread) >= 9 + (size := int.from_bytes(self.unread[:3], "big")):
                kind, flags, body, self.unread = (
                    *self.unread[3:5],
                    self.unread[9 : 9 + size],
                    self.unread[9 + size :],
                )
                if kind in (SETTINGS, PING) and not flags & 1:
                    self.socket.sendall(frame(kind, 1, 0, body if kind == PING else b""))
                if kind == DATA and size and CONTROL:
                    self.socket.sendall(frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", size)))


def resident_mb(process):
    return (
        int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
        >> 20
    )


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live(["scheduler-1"])
    digests = [c.view(A).status.basis.summary.digest] * 12
    name, keys, lines = "registry-1", TOP / A / "keys", []
    replica, began = c.running[name], time.monotonic()
    before = most = resident_mb(replica)
    while time.monotonic() - began < RUN_S and replica.poll() is None:
        with suppress(OSError):
            if not lines or lines[-1].calls == 1000:
                lines.append(Line(c.ports[name], keys))
            lines[-1].fetch(digests)
            for line in lines:
                line.keep_alive()
            most = max(most, resident_mb(replica))
        time.sleep(max(0, began + sum(line.calls for line in lines) * 0.2 - time.monotonic()))
    line = f"{sum(line.calls for line in lines)} calls in {time.monotonic() - began:.0f} s took a replica from {before} to {most} MB"
    if replica.poll() is not None:
        return False, f"{line}, and it exited with {replica.poll()}"
    return most - before < MOST_MB, line


main(check)
