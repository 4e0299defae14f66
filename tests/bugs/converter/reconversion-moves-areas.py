"""N24, N12, G29: after the next day's RAW file is converted, an area must still be at its own bus.

The area draws 100 MW at the RAW file's bus 3. The next file has bus 2, a spare busbar, switched out.
The control has the last bus switched out instead, which is a spare too.
"""

from harness import CONTROL, TOP, main, say
from harness.foreign import Exchange, Refused, convert, raw
from harness.transmission import parse

# Each spur from bus 1 has a reactance of its own, by which it can be known in any case.
SPURS = {2: 0.02, 3: 0.03, 4: 0.04, 5: 0.05}


def export(out=None):
    buses = [(1, 400, 3)] + [(n, 400, 4 if n == out else 1) for n in SPURS]
    lines = [(1, n, 1, 0.001, x, 400, 400, 400, int(n != out)) for n, x in SPURS.items()]
    (TOP / "grid.raw").write_text(raw(buses, [(4, 20, 2)], [(1, 20, 900)], lines))
    return convert(TOP / "grid.raw", lambda _: 40)


def flows(schedule, case):
    spur = {x: n for n, x in SPURS.items()}
    reactances = parse(case)["branch"][:, 3].round(6)
    return {spur[x]: round(it["p_mw"][0]) for x, it in zip(reactances, schedule["flows"])}


def check():
    first = export()
    bus = next(int(it[1]) for it in parse(first)["branch"] if round(it[3], 6) == SPURS[3])
    exchange = Exchange(
        {"transmission.m": first, "interfaces.csv": f"area,bus\nt,{bus}\n"}, area_mw=100
    )
    before = flows(exchange.schedule(), first)
    try:
        second = export(5 if CONTROL else 2)
    except Refused as refusal:
        return not CONTROL, f"the converter refused it: {refusal}"
    answer = exchange.send_file("transmission.m", second)
    if answer[0] != 200:
        return answer[0] == 422 and not CONTROL, f"the second case got {answer}"
    schedule = exchange.schedule()
    after = flows(schedule, second)
    say("alarms:", schedule["alarms"], "health:", exchange.health("scheduler"))
    return after[3] == before[
        3
    ] == 100, f"MW towards each of the RAW file's buses: first {before}, and then {after}"


main(check)
