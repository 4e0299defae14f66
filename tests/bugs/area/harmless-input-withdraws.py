"""Neither a forecast that differs only after the cycle's periods nor a charge 0.01% off may withdraw a summary."""

import time

import lib


def check(exchange):
    x = exchange([lib.battery("a", 2, 2, 1)])
    versions = [x.view().status.last_version.number]

    def step(deliver):
        deliver()
        time.sleep(2)
        versions.append(x.view().status.last_version.number)

    def charge():
        x.energy["a"] += 0.0002
        x.read_charge()

    def forecast():
        x.load[120] = x.load.get(120, 1) + 0.1
        x.forecast()

    for deliver in (
        (charge, charge, charge) if lib.CONTROL else (charge, forecast, forecast, charge)
    ):
        step(deliver)
    withdrawals = sum(it.kind == lib.records.EVENT_KIND_WITHDREW for it in x.admin.timeline("t", 1))
    return not withdrawals, f"{withdrawals} withdrawals, with versions {versions}"


lib.main(check)
