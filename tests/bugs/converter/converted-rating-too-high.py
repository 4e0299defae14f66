"""N24, N19, G29: a schedule for a converted grid must keep the ratings of its source.

A cheap plant feeds three towns, each with a dear plant, by a branch of about 200 MVA. Each branch states its limit
in another ordinary way. The schedule is replayed on the source, by PowSyBl's power flow.
The control states each limit once, in amperes on side 1.
"""

from harness import CONTROL, Stuck, main, say
from harness.foreign import Builder, Exchange, convert, replay, told

# The town's kV, and the limits as (side, value, kind).
BRANCHES = {
    "transformer rated on its low side": (110, [("TWO", 1050, "CURRENT")]),
    "line with the lower limit at its far end": (400, [("ONE", 1000, "CURRENT"), ("TWO", 290, "CURRENT")]),
    "line with a limit in MW too": (400, [("ONE", 1500, "CURRENT"), ("ONE", 200, "ACTIVE_POWER")]),
}  # fmt: skip


def loading(it, limits):
    ends = {"ONE": (it.p1, it.i1), "TWO": (it.p2, it.i2)}
    return max(abs(ends[side][kind == "CURRENT"]) / value for side, value, kind in limits)


def check():
    branches = {
        name: (kv, [("ONE", 290, "CURRENT")] if CONTROL else limits)
        for name, (kv, limits) in BRANCHES.items()
    }
    grid = Builder(a=400, **{f"b{n}": kv for n, (kv, _) in enumerate(branches.values())})
    grid.generator("cheap", "a", 300, 3000, q=900)
    for n, (kv, limits) in enumerate(branches.values()):
        grid.generator(f"dear{n}", f"b{n}", 400, 600 + n)
        grid.load(f"town{n}", f"b{n}", 500, 50)
        (grid.line if kv == 400 else grid.transformer)(f"tie{n}", "a", f"b{n}")
        for limit in limits:
            grid.limit(f"tie{n}", *limit)
    exchange, wrong = None, []
    for file, form in ("xiidm/grid.xiidm", "XIIDM"), ("cgmes/grid.zip", "CGMES"):
        source = grid.save(file, form)
        case = convert(source, lambda it: 20 if float(it["p_max_mw"]) == 3000 else 90)
        exchange = exchange or Exchange(
            {"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}
        )
        if (answer := exchange.send_file("transmission.m", case))[0] != 200:
            raise Stuck(f"the case got {answer}")
        schedule = exchange.schedule()
        sizes = {"cheap": 3000} | {f"dear{n}": 600 + n for n in range(len(branches))}
        net = replay(source, {name: told(schedule, case, size)[:2] for name, size in sizes.items()})
        say(f"{form}: overload_mw {schedule['costs']['overload_mw']}, alarms {schedule['alarms']}")
        kept = net.get_operational_limits().reset_index()
        for n, name in enumerate(branches):
            limits = kept[kept.element_id == f"tie{n}"][["side", "value", "type"]].values
            share = loading(net.get_branches(all_attributes=True).loc[f"tie{n}"], limits)
            say(f"  {name}: {share:.0%} of the source's limit")
            if share > 1.06:
                wrong.append(f"{form}, {name}: {share:.0%}")
    return not wrong, "; ".join(wrong) or "every branch keeps the source's limit"


main(check)
