"""N24, N21, G25: a converted generator must keep its capability curve.

A cheap plant can give 300 Mvar when idle, and 60 Mvar at its 400 MW. It was saved at 50 MW. The town needs 400 MW and 200 Mvar,
and a distant plant can give 150 Mvar. In the control the cheap plant was saved at 400 MW.
"""

from harness import CONTROL, Stuck, main, say
from harness.foreign import Builder, Exchange, convert, told


def check():
    grid = Builder(a=400, b=400)
    saved = 400 if CONTROL else 50
    grid.generator("cheap", "a", saved, 400)
    grid.net.create_curve_reactive_limits(
        id=["cheap"] * 2, p=[0, 400], min_q=[-200, -50], max_q=[300, 60]
    )
    grid.generator("dear", "b", 400 - saved, 500, q=150)
    grid.load("town", "a", 400, 200)
    grid.line("tie", "a", "b", r=8, x=40)
    grid.limit("tie", "ONE", 2500)
    exchange, lines, holds = None, [], True
    for file, form in ("xiidm/grid.xiidm", "XIIDM"), ("cgmes/grid.zip", "CGMES"):
        case = convert(grid.save(file, form), lambda it: 20 if float(it["p_max_mw"]) == 400 else 90)
        exchange = exchange or Exchange(
            {"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}
        )
        if (answer := exchange.send_file("transmission.m", case))[0] != 200:
            raise Stuck(f"the case got {answer}")
        schedule = exchange.schedule()
        p, _, q = told(schedule, case, 400)
        most = 300 - 0.6 * p
        holds &= q <= most + 0.1
        say("alarms:", schedule["alarms"])
        lines.append(
            f"{form}: it is told {p:.1f} MW and {q:.1f} Mvar, where its curve allows {most:.1f}"
        )
    return holds, "; ".join(lines)


main(check)
