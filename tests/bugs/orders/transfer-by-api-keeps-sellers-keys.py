"""K2, K22: the enrolment that transfers an area revokes all of its certificates.

An administrator's program retires the area, and enrols it under the buyer, with the Python client. The seller's
machine is still there. --control: the enrolment is made by `admin enrol`.
"""

import re
import shutil

from harness import CONTROL, TOP, Client, RegistryError, calls, main, records, say, until
from harness.documents import write_plain
from harness.upkeep import Upkeep


def check():
    x = Upkeep(with_ties=False)
    x.go_live()
    x.play_cycle()
    write_plain(TOP / "a002/input", TOP / "new/input")
    shutil.copy(TOP / "a002/config.toml", TOP / "new")
    settings = TOP / "new/input/area.toml"
    settings.write_text(re.sub(r"(?m)^operator = .*", 'operator = "buyer"', settings.read_text()))
    x.flexgate("admin", "apply", "new/input", "--base", "2,0.5", "--out", "buyer.toml")
    before = x.status_of("a002")
    x.flexgate("admin", "retire", "a002", "--note", "sold")
    x.running["a002"].wait(10)
    if CONTROL:
        x.flexgate("admin", "enrol", "buyer.toml", "--operator", "buyer")
    else:
        fallback = records.Fallback(base=before.fallback, metered_at=before.metered_at)
        try:
            x.ask(
                "Enrol",
                calls.EnrolRequest(
                    area="a002", operator="buyer", terms=before.terms, fallback=fallback
                ),
            )
        except RegistryError as error:
            return error.failure.WhichOneof("kind") != "invalid" or "evo" in str(
                error
            ), f"it is refused: {error}"
    x.issue("new", "area:a002")
    x.flexgate("admin", "release", "a002", "--note", "under its new operator")
    x.start("new")
    x.await_summaries("a002")
    status = x.status_of("a002")
    try:
        with Client(TOP / "a002/config.toml", 5) as old:
            fetch = calls.FetchRequest(digests=[status.basis.summary.digest])
            has_read = bool(old.call("Fetch", fetch, calls.Payloads).payloads)
    except RegistryError:
        has_read = False
    x.start("a002")  # As its service does.
    until(lambda: x.status_of("a002").incarnation > status.incarnation, 12)
    has_ousted = x.status_of("a002").incarnation > status.incarnation
    say("the seller's log ends:", x.log("a002").splitlines()[-1])
    return not (has_read or has_ousted), (
        f"the operator is {status.operator}; the seller's key read the buyer's summary: {has_read};"
        f" the seller's process took the area: {has_ousted}"
    )


main(check)
