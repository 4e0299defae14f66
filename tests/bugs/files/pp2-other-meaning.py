"""Files of pandapower 2.13: a tap at the star point, and a ring of unlike phase shifts, which it leaves out."""

from lib import CONTROL, main, read_wrongly

CONTROLS = {"v213-terminal-tap": [], "v213-ring-like-shifts": []}
# A refusal with one of these words is right too.
SAMPLES = {
    "v213-star-tap": ["tap_at_star_point"],
    "v213-ring-unlike-shifts": ["shift", "calculate_voltage_angles"],
}


def check(folder, _):
    samples = CONTROLS if CONTROL else SAMPLES
    return [
        it for name, words in samples.items() for it in read_wrongly(name, folder, words)
    ], "the plans are 2.13.1's"


main(check)
