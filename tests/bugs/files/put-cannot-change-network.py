"""area.toml is sent by PUT, and names another network file that is already in the folder. In the control it is renamed into the folder."""

from lib import CONTROL, FEEDER, Exchange, main, small_area, until


def check(folder, cleanup):
    exchange = Exchange(folder, cleanup, small_area(folder))
    inputs = exchange.top / "area/input"
    (inputs / "winter.m").write_text(FEEDER.replace("0.02 0.005", "0.03 0.005"))
    settings = (inputs / "area.toml").read_text().replace("network.m", "winter.m")
    if CONTROL:
        (inputs / "draft").write_text(settings)
        (inputs / "draft").rename(inputs / "area.toml")
    elif (answer := exchange.put("area", "area.toml", settings))[0] != 200:
        other = exchange.put("area", "winter.m", FEEDER)
        return [
            f"winter.m is in the folder, but PUT area.toml gets {answer}, and PUT winter.m gets {other}"
        ], ""
    is_in_force = until(
        lambda: (
            (exchange.status()["saved"] or {}).get("version", 0) > 1
            and not exchange.status()["refused"]
        ),
        20,
    )
    return [] if is_in_force else ["the new network isn't in force"], "the new network is in force"


main(check)
