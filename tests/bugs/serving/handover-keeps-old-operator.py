"""An area is handed to another operator, as `admin enrol` says: "to transfer it, retire it first".
The old operator's machine is still there. In the control its certificate is also revoked."""

import re
import shutil

from harness import CONTROL, TOP, Client, RegistryError, calls, main, say, until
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
    _, text = x.run("admin", "enrol", "buyer.toml", "--operator", "buyer")
    if CONTROL or "revoke" in text:
        x.flexgate("admin", "revoke", "area:a002", "--ca", "ca", "--note", "sold")
    x.flexgate("admin", "retire", "a002", "--note", "sold")
    x.running["a002"].wait(10)
    if x.run("admin", "enrol", "buyer.toml", "--operator", "buyer")[0]:
        return True, "the handover is refused while the old certificate stands"
    x.issue("new", "area:a002")
    x.flexgate("admin", "release", "a002", "--note", "under its new operator")
    x.start("new")
    x.await_summaries("a002")
    digest = x.status_of("a002").basis.summary.digest
    try:
        with Client(TOP / "a002/config.toml", 5) as old:
            read = bool(
                old.call("Fetch", calls.FetchRequest(digests=[digest]), calls.Payloads).payloads
            )
    except RegistryError:
        read = False
    x.start("a002")  # as its systemd unit does
    ousted = bool(until(lambda: x.running["new"].poll() is not None, 6))
    say("the buyer's log ends:", (TOP / "new/log").read_text().splitlines()[-1])
    if not (read or ousted):
        return True, "the old operator is locked out"
    return (
        False,
        f"the seller's key read the buyer's summary: {read}; the seller's process ended the buyer's: {ousted}",
    )


main(check)
