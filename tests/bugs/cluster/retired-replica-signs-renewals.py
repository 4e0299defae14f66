"""A replica's certificate reads nothing through the API, and renewals appear on the timeline.

Replica 3 is removed from this script's own cluster, and its certificate, of two minutes, ends. Its key then signs a
scheduler's certificate that the authority never issued, which reads the grid and replaces the list of outages.
With `--control` the replica was revoked too, as the manual says.
"""

import time

from cryptography import x509
from harness import CONTROL, TOP, Failed, calls, cases, iso, main, say
from harness.api import Caller
from harness.grids import Exchange
from harness.signing import rotate, sign


def check():
    x, keys = Exchange(), TOP / "registry-3/keys"
    x.begin(
        {"transmission.m": cases.FOUR_BUSES, "outages.csv": "element,row,from,until\nbranch,1,,\n"}
    )
    rotate(x, 3, "replica:3", "--minutes", 2)
    x.expect(
        "the removal", lambda: not x.flexgate("admin", "remove-replica", 3, check=False).returncode
    )
    x.stop(3)
    x.members = [1, 2]
    x.point_admin(x.members)
    if CONTROL:
        x.flexgate("admin", "revoke", "replica:3", "--ca", "ca", "--note", "retired")
    end = x509.load_pem_x509_certificate((keys / "identity.pem").read_bytes()).not_valid_after_utc
    time.sleep(max(0, end.timestamp() + 5 - time.time()))
    say("the replica's certificate ended at", end)
    if not sign(keys, "scheduler", TOP / "other/keys"):
        return True, "the replica has no right to sign"

    other = Caller(x, "other")
    try:
        inputs = other.call("ReadInputs", calls.ReadInputsRequest(), 5)
        grid = other.call(
            "Fetch", calls.FetchRequest(digests=[inputs.files["transmission.m"].digest]), 5
        ).payloads[0]
        change = calls.FileChange(content=b"element,row,from,until\n", dated=iso(time.time()))
        other.call(
            "DeliverInputs",
            calls.DeliverInputsRequest(previous=inputs.version, changes={"outages.csv": change}),
            5,
        )
    except Failed as error:
        x.overview()
        return True, f"it gets {error}"
    events = x.ask("ListEvents", calls.ListEventsRequest(span=calls.Span(limit=1000))).items
    return False, (
        f"the key of a removed replica, whose certificate had ended, made a scheduler. It read the grid ({len(grid)} bytes),"
        f" and outages.csv is now {x.admin.inputs()['outages.csv']}; the timeline has {sum('renewed' in it.detail for it in events)} renewals"
    )


main(check)
