"""A pool numbers a plain file before it sends the bytes. Senders that overtake each other must still all be taken,
and a file that is sent after the others were answered must stand.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import main, rows
from harness.pooled import homes, in_force, put, running

AREA = "a001"


def check():
    pool, _ = running(areas=1, buses="30-40")
    device = rows(pool.fleet / "areas" / AREA / "devices.csv")[0]["id"]
    send = lambda machine, text="id\n": put(pool, machine, AREA, "outages.csv", text)[0]
    with ThreadPoolExecutor(3) as senders:
        codes = list(senders.map(send, pool.machines * 3))
    codes.append(send("m1", f"id\n{device}\n"))
    stands = device in in_force(pool, homes(pool, AREA)[0], AREA, "outages.csv")
    return set(codes) <= {200, 202} and stands, f"they got {codes}, and the last stands: {stands}"


main(check)
