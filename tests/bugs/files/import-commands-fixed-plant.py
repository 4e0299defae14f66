"""--flexible, and a hydro plant with controllable = False. In the control it has no min_p_mw."""

from lib import CONTROL, NoVerdict, dispatch, imported, main, summary


def check(folder, _):
    status, said = imported(
        "hydro-plain" if CONTROL else "hydro-with-minimum", folder / "area", "--flexible"
    )
    found, out = summary(folder / "area", 1) if status == 0 else (None, said)
    if found is None:
        raise NoVerdict(out)
    p_mw, q_mvar = found["periods"][0]["plan"]
    # The only flexible device is a solar plant of 0.5 MW.
    if dispatch(folder / "area", out, p_mw + 0.4, q_mvar) is None:
        raise NoVerdict("the solar plant isn't offered")
    given = dispatch(folder / "area", out, p_mw + 1.2, q_mvar)
    fault = given and (
        "1.2 MW more import is certified where 0.5 MW can be controlled: "
        f"the plant that isn't controllable is told to give {given['sgen:1'].real:.2f} MW, not 1.00"
    )
    return [fault] if fault else [], "only the solar plant is offered"


main(check)
