"""N24: what is in service in a RAW file must reach the case, or be refused.

A version 35 file has 100 MW at bus 2, and 70 MW at bus 3 behind a closed breaker (a system switching device).
A second file has a line there, and 60 MW of distributed generation in the first load's record.
The control has the line, and no such generation.
"""

from harness import CONTROL, TOP, Stuck, main, say
from harness.foreign import Exchange, Refused, convert, told

line = lambda a, b: f"{a},{b},'1',0.0001,0.001,0,'LINE',500{11 * ',0'},0,0,0,0,1,1,10,1,1\n"
BREAKER = f"2,3,'1',0.0001,500{11 * ',0'},1,1,1,2,'BREAKER'\n"


def text(has_breaker, generation_mw):
    sections = [
        "",
        "".join(
            f"{n},'B{n}',400,{3 if n == 1 else 1},1,1,1,1.0,0.0,1.1,0.9,1.1,0.9\n"
            for n in (1, 2, 3)
        ),
        f"2,'1',1,1,1,100,10,0,0,0,0,1,1,0,{generation_mw},0,1,''\n3,'1',1,1,1,70,10,0,0,0,0,1,1,0,0,0,0,''\n",
        "",
        "1,'1',100,0,300,-300,1.02,0,0,500,0,0.2,0,0,1,1,100,900,0,0,1,1\n",
        line(1, 2) + ("" if has_breaker else line(2, 3)),
        BREAKER if has_breaker else "",
    ]
    return (
        "0,100,35,0,1,50 /\nA small grid\n\n"
        + "".join(f"{it}0 /\n" for it in sections + 16 * [""])
        + "Q\n"
    )


def check():
    exchange, wrong = None, []
    for name, has_breaker, generation in (
        [("plain", False, 0)] if CONTROL else [("breaker", True, 0), ("DGENP", False, 60)]
    ):
        (TOP / "grid.raw").write_text(text(has_breaker, generation))
        try:
            case = convert(TOP / "grid.raw", lambda _: 20)
        except Refused as refusal:
            if CONTROL:
                raise
            say(f"{name}: refused: {refusal}")
            continue
        exchange = exchange or Exchange(
            {"transmission.m": case, "interfaces.csv": "area,bus\nt,1\n"}
        )
        if (answer := exchange.send_file("transmission.m", case))[0] != 200:
            raise Stuck(f"the case got {answer}")
        schedule = exchange.schedule()
        plant = told(schedule, case, 900)[0]
        if abs(plant - (170 - generation)) > 2:
            wrong.append(
                f"{name}: the only plant is told {plant:.0f} MW for a net load of {170 - generation}, with the alarms {schedule['alarms']}"
            )
    return not wrong, "; ".join(wrong) or "the plant covers the load"


main(check)
