"""For each period, the highest forecast with a row for it counts, in any order of arrival.

Three documents come: `profiles@101.csv` for two days, `area@1.toml` with a new price, and `profiles@102.csv`, which covers
just the open cycle. The next cycle needs one row of the first. With `--control` the price comes first.
"""

from harness import CONTROL, Stuck, iso, main, until
from harness.one_area import SETTINGS, Site
from harness.plant import battery


def forecast(x, periods):
    return "time,factory\n" + "".join(f"{iso(x.at(n))},1\n" for n in periods)


def check():
    x = Site([battery("x", 1.5, 4, 3)])
    long = "profiles@101.csv", forecast(x, range(-1, 192))
    price = "area@1.toml", SETTINGS.replace("= 500", "= 450")
    short = "profiles@102.csv", forecast(x, range(-1, 96))
    for name, text in (price, long, short) if CONTROL else (long, price, short):
        if (answer := x.put("area", name, text, 20))[0] != 200:
            raise Stuck(f"{name} got {answer}")
    x.pass_gate(0)
    x.read()
    until(lambda: x.has_summary("t"), 15)
    cause = x.status("area")["uncertified"]
    is_scheduled = x.on_summary(x.gate(1))
    return (
        is_scheduled,
        f"the second cycle is on {'a summary' if is_scheduled else f'fallback: {cause}'}",
    )


main(check)
