"""A file in a bulk delivery that an area's folder would ignore gets 422, and so do that area's real documents.

docs/pool.md: "Entries that the folder would ignore ... are passed over with no line." Each name is first put in the
area's folder, which ignores it. The control packs `.DS_Store` and `profiles@18.csv.part` instead.
"""

import time

from harness import CONTROL, TOP, Stuck, main
from harness.pooled import homes, pack, running

AREA = "a001"
NAMES = ["README.txt", "SHA256SUMS", "profiles@18.csv.tmp", "profiles@18.csv.filepart"]


def check():
    pool, _ = running()
    names = [".DS_Store", "profiles@18.csv.part"] if CONTROL else NAMES
    for name in names:
        (TOP / homes(pool, AREA)[0] / AREA / "input" / name).write_text("text\n")
    time.sleep(13)
    if trouble := pool.state_of()["areas"][AREA]["trouble"]:
        raise Stuck(f"the folder doesn't ignore them: {trouble}")
    codes = {}
    for n, name in enumerate(names, 1):
        files = {f"{AREA}/outages@{n}.csv": "id\n", f"{AREA}/{name}": "text\n"}
        answers = {it["name"]: it["code"] for it in pool.post(pack(files))}
        codes[name] = answers[f"outages@{n}.csv"]
    return set(codes.values()) == {200}, f"a valid list beside each of these got: {codes}"


main(check)
