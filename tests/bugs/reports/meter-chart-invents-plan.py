"""An area plans 0.5 MW, is held on fallback for three periods, and then plans 1.5 MW. Its meter chart has a Plan line through all five.

In the control it isn't held, so every period has a plan.
"""

from itertools import pairwise
from xml.etree import ElementTree

from harness import CONTROL, TOP, Stuck, iso, main, rows
from harness.one_area import Site
from harness.plant import battery
from harness.screens import Console

LEGEND_Y = 360


def series(svg, label):
    """The shapes, in pixels, that are drawn like the legend's sample for that label."""
    nodes = list(ElementTree.fromstring(svg))
    sample = next(it for it, after in pairwise(nodes) if (after.text or "").strip() == label)
    shapes = [shape for it in nodes if it.attrib == sample.attrib for shape in it]
    points = [
        [tuple(map(float, it.split(","))) for it in shape.get("points").split()] for shape in shapes
    ]
    return [it for it in points if it and it[0][1] < LEGEND_Y]


def check():
    x = Site([battery("a", 0.2, 2, 0.5)], load={0: 0.5, 4: 1.5})
    for period in range(5):
        if not CONTROL and period in (1, 4):
            x.flexgate("admin", "hold" if period == 1 else "release", "t", "--note", "works")
        x.go_to(period, -5.5)
        x.read()
        (x.pass_gate if CONTROL or period in (0, 4) else x.gate)(period)
    x.flexgate("statement", "--from", iso(x.at(0)), "--until", iso(x.at(5)), "--out", "statement")
    plans = [it["plan_mw"] for it in rows(TOP / "statement/statement.csv")]
    svg = Console(x).read("area/meter?id=t")[0]
    middles = [sum(at for at, _ in dot) / len(dot) for dot in series(svg, "Setpoint")]
    if len(middles) != 5 or plans.count("") != (0 if CONTROL else 3):
        raise Stuck(f"there are {len(middles)} setpoints, and the plans are {plans}")
    strokes = [(a[0], b[0]) for line in series(svg, "Plan") for a, b in pairwise(line)]
    drawn = [n for n, at in enumerate(middles) if any(left < at < right for left, right in strokes)]
    return drawn == [n for n, it in enumerate(plans) if it], (
        f"the statement's plan_mw is {plans}, and the chart's Plan line runs through periods {drawn}"
    )


main(check)
