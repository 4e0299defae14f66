"""A29, A8: `PUT /inputs/NAME` answers 200 for a file that the area then refuses, or can't use."""

from lib import *


def check():
    exchange = Exchange()
    area, port, token = exchange.real_area()
    folder, now, wrong = exchange.top / area / "input", int(time.time()), []
    meter = lambda at, mw: f"time,p_mw,q_mvar\n{iso(at)},{mw},0.5\n"
    forecast = (folder / "profiles.csv").read_text()
    trials = (
        [
            ("a good reading", "meter.csv", meter(now, 2.2)),
            ("a good forecast", "profiles.csv", forecast),
        ]
        if CONTROL
        else [
            ("a reading in kW", "meter.csv", meter(now, 2200)),
            ("a reading dated tomorrow", "meter.csv", meter(now + 86400, 2.3)),
            ("a reading dated yesterday", "meter.csv", meter(now - 86400, 2.4)),
            ("a meter file with no rows", "meter.csv", "time,p_mw,q_mvar\n"),
            ("a forecast cut short", "profiles.csv", "\n".join(forecast.splitlines()[:20]) + "\n"),
        ]
    )
    status = lambda: json.loads(http(port, "/status", token)[1])
    for what, name, text in trials:
        good = (folder / name).read_bytes()
        code, _ = http(port, f"/inputs/{name}", token, text.encode())
        time.sleep(1.5)
        cause = status()["refused"].get(name) or status()["uncertified"]
        has_summary = exchange.view(area).status.basis.HasField("summary")
        is_replaced = (folder / name).read_bytes() != good
        print(
            f"{what}: {code}; file replaced: {is_replaced}; summary kept: {has_summary}; status says: {cause}"
        )
        if (code == 200 and cause) or (code != 200 and (is_replaced or not has_summary)):
            wrong.append(what)
        http(port, f"/inputs/{name}", token, good)
        expect("a summary again", lambda: status()["saved"] and not status()["refused"], 60)
    return not wrong, f"{len(wrong)} of {len(trials)} files got 200 and were not put in force"


main(check)
