"""Retire an area, and then revoke its certificate. Is it still left out of schedules?"""

from lib import CONTROL, Exchange, RegistryError, main, records, say


def trial():
    x = Exchange(ties=False)
    x.go_live()
    x.cycle()
    x.must("admin", "retire", "a002", "--note", "disconnected for good", quiet=False)
    x.stop("a002")
    cycle, schedule = x.cycle("a001")
    if x.admin.overview().last_ended.schedule.areas != 1:
        return False, "a retired area is in the very next schedule"
    say(f"cycle {cycle} has a001 alone")
    if not CONTROL:
        x.run(
            "admin", "revoke", "area:a002", "--ca", "ca", "--note", "machine scrapped", quiet=False
        )
    cycle, schedule = x.cycle("a001")
    say(x.run("status")[1])
    try:
        held = x.admin.setpoints("a002", cycle).periods[0]
    except RegistryError:
        return True, "the retired area stays out of schedules"
    standing = records.Standing.Name(x.status_of("a002").standing)
    return False, (
        f"retired area a002 is now {standing}, and schedule {cycle} plans for it to draw "
        f"{held.p_mw} MW and {held.q_mvar} Mvar in all 96 periods"
    )


main(trial)
