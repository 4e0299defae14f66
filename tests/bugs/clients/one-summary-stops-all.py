"""S25, B15, R3: one area's accepted summary leaves every area without a schedule.

Each trial is a box of exchanges well within the enrolment. Its rows are multiplied by positive
constants, which changes nothing in the set. The control leaves those constants out.
"""

from lib import *

# P's range, the most Q, the plan, the factor on each of the four facets, and a link's bound on P(0) + P(1).
TRIALS = [
    ((1, 12), 10, [12, 0], [1, 1e-9, 1e9, 1], 13),
    ((10, 21), 10, [21, 0], [1, 1e-6, 1, 1e9], None),
    ((5, 16), 1, [400, -400], [1e3, 1e-3, 1, 1e9], None),
    ((10, 30), 10, [400, -400], [1e9, 1, 1e9, 1], None),
]


def check():
    exchange = Exchange()
    honest, odd = ByHand(exchange, "honest"), ByHand(exchange, "odd")
    # 40 MW of other load behind a line of 50 MVA. With `odd` on its fallback, the line is within its rating.
    grid = GRID.replace("1 2 0.0005 0.005 0 0", "1 2 0.0005 0.005 0 50")
    for name in "scheduler-1", "scheduler-2":
        exchange.scheduler(
            ["honest", "odd"], name, "[clock]\ncycle_s = 600\npublish_within_s = 12", grid
        )
    skipped = 0
    for p, q, plan, factors, bound in TRIALS:
        period = box(p, (-q, q)) | {"plan": plan}
        if not CONTROL:
            period["facets"] = [
                [factor * x for x in row] for factor, row in zip(factors, period["facets"])
            ]
        honest.submit([box((1, 12))] * 96)
        try:
            odd.submit([period] * 96, [([(0, 0, 1), (1, 0, 1)], bound)] if bound else [])
        except RegistryError as error:
            print("refused:", error)
        is_published = exchange.gate(40).HasField("schedule")
        skipped += not is_published
        print(
            f"P in {p}, factors {None if CONTROL else factors}: {'published' if is_published else 'SKIPPED'}"
        )
    print(*[line for line in exchange.log("scheduler-1").splitlines() if "ERROR" in line][:1])
    return not skipped, f"{skipped} of {len(TRIALS)} cycles were skipped for every area"


main(check)
