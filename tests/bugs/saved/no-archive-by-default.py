"""A scheduled summary's proof is kept for audits, with no setting. `--control` sets `archive`."""

from harness import CONTROL, TOP, main, until
from harness.tied import Tied


def check():
    x = Tied()
    config = TOP / "t/config.toml"
    config.write_text('archive = "archive"\n' * CONTROL + config.read_text())
    x.start_areas("t", "u")
    x.wait_for_summaries()
    cycle = x.gate()
    x.expect("the result", lambda: x.results("t").get(cycle))
    found = until(lambda: list((TOP / "t").rglob(f"cycle-{cycle}.proof")), 20)
    return bool(found), f"its archived proofs: {found}"


main(check)
