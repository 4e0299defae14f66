"""A flexible wind plant's series has a standby draw of 1% of its rating, or is metered negative with `scale_factor=-1`. The control's is positive."""

from lib import CONTROL, imported, main


def check(folder, cleanup):
    names = ["wind-positive"] if CONTROL else ["wind-calm", "wind-metered-negative"]
    answers = {name: imported(name, folder / name) for name in names}
    return [
        f"{name} is refused: {said[-150:]}" for name, (status, said) in answers.items() if status
    ], "each is imported"


main(check)
