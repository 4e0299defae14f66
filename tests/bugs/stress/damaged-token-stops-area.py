"""One bit of state/api-token is flipped while the area is down (--zeroed: its bytes are zeros, as after a power cut)."""

from lib import *

A = "a001"


def check():
    c = Cluster(areas=2, with_ties=False)
    c.go_live(["scheduler-1"])
    c.stop(A)
    cycle = c.gate()
    file = TOP / A / "state/api-token"
    token = bytearray(file.read_bytes())
    token[5] ^= 0x80
    if not CONTROL:
        file.write_bytes(bytes(len(token)) if "--zeroed" in sys.argv else token)
    for _ in range(5):  # As its unit does.
        c.start(A)
        if until(lambda: c.running[A].poll() is not None, 3) is None:
            break
    else:
        return (
            False,
            f"5 starts failed, and cycle {cycle}'s result is still owed: {c.log(A).splitlines()[-1]}",
        )
    if not c.result(A, cycle):
        raise Stuck("the area runs, but reported nothing")
    token = file.read_bytes().strip()
    with socket.create_connection(("127.0.0.1", c.api[A]), timeout=5) as api:
        api.sendall(
            b"GET /status HTTP/1.1\r\nHost: area\r\nAuthorization: Bearer " + token + b"\r\n\r\n"
        )
        answer = api.recv(200).split(b"\r\n")[0].decode()
    return (
        " 200" in answer,
        f"the area runs, /health is {c.health(A)[0]}, and the token in its file gets {answer}",
    )


main(check)
