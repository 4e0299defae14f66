"""One real area raises price_per_mwh in its area.toml to 10,000, which any area may ask.

Generator 4 is out, and that area's flexibility is what relieves a branch. The other three areas are on
fallback; with --overload only one is. --control leaves the price as it was, with the same sets.
"""

import re
import sys

from harness import CONTROL, Cluster, expect, main, until

DEAR = "a003"


def check():
    cluster = Cluster(
        areas=4,
        with_ties=False,
        later_periods=24 if "--overload" in sys.argv else 0,
        scheduler_config="[clock]\ncycle_s = 3600\npublish_within_s = 30",
    )
    for name in cluster.schedulers:
        cluster.deliver(name, "outages.csv", "element,row,from,until\ngenerator,4,,\n")
    cluster.go_live()
    for area in ["a004"] if "--overload" in sys.argv else ["a001", "a002", "a004"]:
        cluster.flexgate("admin", "hold", area, "--note", "any cause of a fallback will do")
    if not CONTROL:
        settings = cluster.held(DEAR, "area.toml")
        cluster.deliver(
            DEAR, "area.toml", re.sub(r"price_per_mwh = .*", "price_per_mwh = 10000", settings)
        )
        if not until(lambda: cluster.view(DEAR).status.terms.price_per_mwh == 10000, 20):
            return True, "the price was not accepted"
        cluster.wait_for_summaries(DEAR)
    cycle = cluster.close()
    ended = expect("the cycle to end", lambda: cluster.ended(cycle), 60)
    if not ended.HasField("schedule"):
        failed = sum(cluster.log(name).count("could not meet") for name in cluster.schedulers)
        return (
            False,
            f"the cycle was skipped for every area after {failed} failed solves, though a schedule with no violation exists",
        )
    costs = cluster.outputs(ended.schedule.scheduler, cycle)["costs"]
    return costs[
        "overload_mw"
    ] == 0, f"published with overload_mw {costs['overload_mw']:.3f}, where the same sets allow 0"


main(check)
