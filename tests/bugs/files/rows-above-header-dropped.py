"""outages.csv is sorted with its header, as `sort` or a spreadsheet sorts one column of text. In the control the header stays first."""

from lib import CONTROL, FEEDER, TERMS, Exchange, NoVerdict, area_of, main, outputs, rows, until


def check(folder, cleanup):
    (folder / "feeder.m").write_text(FEEDER)
    area = area_of(
        folder / "feeder.m", folder / "a001", "interface_voltage_pu = [1.02, 1.02]\n" + TERMS, 110
    )
    (area / "devices.csv").write_text(
        "id,bus,kind,p_mw,q_mvar\nfarm,2,solar,3,0.5\nroof,2,solar,0.5,0.1\nyard,2,solar,0.2,0.1\n"
    )
    exchange = Exchange(folder, cleanup, area)
    lines = ["id", "farm", "roof"]
    status, said = exchange.put(
        "area", "outages.csv", "\n".join(lines if CONTROL else sorted(lines)) + "\n"
    )
    if status == 422 and not CONTROL:
        return [], f"it is refused: {said}"
    if status != 200 or not until(
        lambda: (exchange.status()["saved"] or {}).get("version", 0) > 1, 20
    ):
        raise NoVerdict(f"no new summary: {status} {said}")
    exchange.wait_for_summary()
    if not (exchange.gate() and exchange.followed()):
        raise NoVerdict("no schedule passed")
    given = outputs(exchange.top / "area/outputs/now.csv")
    wanted = rows(exchange.top / "area/outputs/setpoints.csv")[0]["p_mw"]
    if "farm" not in given:
        return [], "both plants are out"
    return [
        f"PUT gave 200 and the warnings are {exchange.status()['warnings']}, but a setpoint of {float(wanted):.3f} MW passed "
        f"that takes {given['farm'].real:.3f} MW from `farm`, which the file lists as out"
    ], ""


main(check)
