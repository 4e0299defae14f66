"""docs/api.md: an `Enrol` that names another operator revokes the area's certificates, and spares only those that were
signed after the area had been retired and a `RevokeAll` had ended all the others.

While the area is retired, an administrator's program revokes its certificates of over a day ago. The seller's is newer, so that order
ends none. The transfer then spares it too. With --control there is no `RevokeAll`.
"""

import time

from harness import CONTROL, Failed, calls, iso, main, records
from harness.hand import terms
from harness.study import Study

AREA = "a001"


def check():
    c = Study(1)
    seller = c.hands[0]

    def stand(standing):
        c.ask("SetStanding", calls.SetStandingRequest(area=AREA, standing=standing, note="sold"))

    stand(records.STANDING_RETIRED)
    if not CONTROL:
        before = iso(int(time.time()) - 86400)
        c.ask(
            "RevokeAll",
            calls.RevokeAllRequest(identity=f"area:{AREA}", issued_before=before, note="old keys"),
        )
    fallback = records.Fallback(base=records.Exchange(), metered_at=iso(int(time.time())))
    c.ask(
        "Enrol", calls.EnrolRequest(area=AREA, operator="buyer", terms=terms(), fallback=fallback)
    )
    stand(records.STANDING_ACTIVE)
    try:
        seller.start()
        seller.client.call("Submit", seller.submission(box=(-1, 1, -1, 1)))
    except Failed as failed:
        return True, f"the seller's key got: {failed}"
    status = c.view(AREA).status
    return (
        False,
        f"the operator is {status.operator}, and the seller's key saved version {status.last_version.number}",
    )


main(check)
