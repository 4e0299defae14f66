"""A controllable store holds 1 MWh and plans to give 0.5 MW, with no sn_mva or bounds on P. In the control its sn_mva is 0.5."""

from lib import CONTROL, NoVerdict, area_of, flexgate, main, rows, sample, stamp, summary

HELD_MWH = 1.0


def check(folder, _):
    area = area_of(
        sample("store-giving-rated" if CONTROL else "store-giving-unrated"),
        folder / "area",
        periods=96,
    )
    found, out = summary(area, 96)
    if found is None:
        if CONTROL or "storage" not in out:
            raise NoVerdict(out)
        return [], "the store is refused by name"
    # The exchange with the store giving 0.5 MW all day, and the solar plant turned down by half.
    wanted = "".join(f"{stamp(n)},1.655,0.408\n" for n in range(96))
    (out / "wanted.csv").write_text("time,p_mw,q_mvar\n" + wanted)
    words = ["--summary", out, "--setpoints", out / "wanted.csv", "--out", out / "outputs.csv"]
    if flexgate("dispatch", area, *words)[0]:
        return [], "a day that the store can't give is outside the set"
    given = (
        sum(float(it["p_mw"]) for it in rows(out / "outputs.csv") if it["id"] == "storage:0") / 4
    )
    checked = "passes" if flexgate("check", area, "--summary", out)[0] == 0 else "fails"
    fault = f"a certified day takes {given:.1f} MWh from a store that holds {HELD_MWH}, and check {checked}"
    return [fault] if given > HELD_MWH + 0.002 else [], "the store gives no more than it holds"


main(check)
