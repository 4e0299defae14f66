"""`audit ID --evidence FILE` passes only if the file holds the schedule with that ID.

A schedule has four areas, and the last is on fallback. The saved file is edited to leave out that area and the
scheduler's findings. Their branch of the Merkle tree, which any area's delivery has, is put where a withheld grid's
hash goes. `--control` puts another hash there.
"""

from harness import CONTROL, TOP, Stuck, main
from harness import stored_day as stored
from harness.api import calls
from harness.cluster import Cluster
from harness.encoding import text, varint
from harness.stored_day import Reader, sized


def skip_part(reader):
    reader.sized()
    if reader.number() == 0:
        reader.number(), reader.take(32)
    reader.number()
    for _ in range(2 * reader.number()):
        reader.sized()
    if reader.number() == 1:
        return [reader.take(8 * reader.number()) for _ in range(reader.number())]
    reader.number()
    for _ in range(reader.number()):
        reader.take(reader.number() == 0)
        for _ in range(reader.number()):
            reader.number(), reader.take(1)
        reader.sized()


def with_three_areas(schedule, branch):
    reader = Reader(schedule[5:])
    reader.number(), reader.sized(), reader.take(48)
    for _ in range(reader.number()):
        reader.number(), reader.number(), reader.number(), reader.take(16), reader.number()
    header, parts = schedule[5 : -len(reader.rest)], reader.rest[1:]
    reader.take(1)
    for _ in range(3):
        skip_part(reader)
    return b"FGSC\3" + header + b"\3" + parts[: -len(reader.rest)] + b"\1" + branch


def check():
    x = Cluster(areas=4, with_ties=False)
    first, *_, last = sorted(x.areas)
    x.go_live()
    x.flexgate("admin", "hold", last, "--note", "maintenance")
    cycle = x.gate()
    name, file = x.ended(cycle).schedule.id, TOP / "evidence"
    if "3 areas under a version, 1 on fallback" not in x.run("audit", name, "--save", file)[1]:
        raise Stuck("the schedule is not as this script expects")

    saved = file.read_bytes()
    title = saved[: 20 + saved[0]]
    reader = Reader(saved[len(title) + 20 :])
    branch = x.ask("Receive", calls.ReceiveRequest(area=first, cycle=cycle)).payload[-32:]
    schedule = with_three_areas(reader.sized(), bytes(32) if CONTROL else branch)
    # What the gate froze loses that area too.
    kept, _, rest = reader.rest.replace(
        varint(4) + text(first), varint(3) + text(first), 1
    ).partition(text(last))
    body = sized(schedule) + kept + rest[rest.index(varint(3) + text(first)) :]
    file.write_bytes(title + len(body).to_bytes(4, "little") + stored.blake3(body)[:16] + body)

    code, said = x.run("audit", name, "--evidence", file)
    return (
        code != 0,
        f"the schedule has 4 areas, with 1 on fallback. The audit exits {code}: {said.splitlines()[0]}",
    )


main(check)
