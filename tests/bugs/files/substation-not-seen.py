"""A tap changer behind a rated breaker, and one with three windings. In the control the breaker has no rating."""

from lib import CONTROL, highest_voltage, imported, main, sample

# A refusal that names one of these is right too.
SAMPLES = (
    {"breaker-unrated": "switch 0"}
    if CONTROL
    else {"breaker-rated": "switch 0", "three-windings": "trafo3w 0"}
)


def check(folder, _):
    faults = []
    for name, cause in SAMPLES.items():
        status, said = imported(name, folder / name, "--band", 1.03, 1.05)
        lines = said.replace(str(sample(name)), "").splitlines()
        if (
            any(cause in it or "regulated" in it for it in lines if it.startswith("error"))
            and not CONTROL
        ):
            continue
        p_mw, highest = highest_voltage(folder / name, 1.04)
        if highest > 1.0605:
            faults.append(
                f"{name}: {p_mw:.2f} MW is certified, which with the busbar at 1.04 gives {highest:.3f} pu, over 1.06"
            )
    return faults, "the set holds with the busbar in the band"


main(check)
