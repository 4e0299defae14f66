"""docs/history.md: an area's `archive_store` gets each proof. `pool retire` comes just after the area's last cycle.

With `--control` the operator waits until the store has that proof.
"""

from harness import CONTROL, TOP, main, until
from harness.pool import Pool

AREA = "a001"


def check():
    x, store = Pool(2, 1, buses="30"), TOP / "store"
    store.mkdir()
    with (TOP / "m1" / AREA / "config.toml").open("a") as config:
        config.write(f'[archive_store]\nfolder = "{store}"\n')
    x.start(*x.machines)
    x.settle()
    x.read_all()
    name = f"cycle-{x.cycle_passes()}.proof"
    x.expect("the archive", lambda: list(TOP.glob(f"m?/{AREA}/archive/{name}")))
    is_stored = lambda: any(store.rglob(name))
    if CONTROL:
        until(is_stored, 150)
    x.flexgate("admin", "retire", AREA, "--note", "closed")
    said = x.pool("m1", "retire", AREA).stdout.strip()
    return is_stored(), f"`pool retire` said {said!r}, and the store has {name}: {is_stored()}"


main(check)
