#!/usr/bin/env python3
"""An exchange is formed with `--periods 672`, the documented most, and six generated 40-bus areas run. --control has 96."""

from lib import CONTROL, Cluster, expect, main


def check():
    cluster = Cluster(
        areas=6,
        with_ties=False,
        form=["--periods", 96 if CONTROL else 672],
        generate=["--cycles=700"],
    )
    cluster.feed()
    cluster.start(*cluster.schedulers, *cluster.areas)
    expect(
        "every area's answer",
        lambda: all(
            cluster.has_summary(it) or cluster.status(it)["uncertified"] for it in cluster.areas
        ),
        100,
    )
    causes = {
        it: cluster.status(it)["uncertified"]
        for it in cluster.areas
        if not cluster.view(it).status.basis.HasField("summary")
    }
    return not causes, f"{len(causes)} of 6 healthy areas can save no summary {causes}"


main(check)
