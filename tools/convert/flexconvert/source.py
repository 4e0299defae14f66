"""A grid as PowSyBl reads it, with what its file states and the importer leaves out."""

import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

import pypowsybl

from .case import Range

# A row of one of PowSyBl's tables.
Row = dict[str, Any]


@contextmanager
def _without_java_warnings() -> Iterator[None]:
    """Java warns its own developers as PowSyBl loads its solver, and no option stops that."""
    usual = os.dup(2)
    with tempfile.TemporaryFile("w+", errors="replace") as caught:
        os.dup2(caught.fileno(), 2)
        try:
            yield
        finally:
            os.dup2(usual, 2)
            os.close(usual)
            caught.seek(0)
            sys.stderr.writelines(it for it in caught if it.strip() and it[:9] != "WARNING: ")


@dataclass
class Source:
    network: pypowsybl.network.Network
    # These are by id, and a winding's ratings by its side too.
    numbers: dict[str, int] = field(default_factory=dict)
    voltage_limits: dict[str, Range] = field(default_factory=dict)
    ratings: dict[tuple[str, str], Range] = field(default_factory=dict)
    saved_mvar: dict[str, float] = field(default_factory=dict)
    idle_losses_mw: dict[str, float] = field(default_factory=dict)

    def rows(self, table: str, **options: bool) -> list[Row]:
        frame = getattr(self.network, f"get_{table}")(all_attributes=True, **options)
        return list(frame.reset_index().to_dict("records"))

    def by_id(self, table: str) -> dict[str, Row]:
        return {it["id"]: it for it in self.rows(table)}

    def extension(self, name: str) -> dict[str, Row]:
        rows = self.network.get_extensions(name).iterrows()
        return {str(key): dict(row) for key, row in rows}

    def solve(self) -> set[str]:
        """Runs the power flow, with taps and shunts as saved. Returns the slack buses."""
        flow = pypowsybl.loadflow
        options = flow.Parameters(
            voltage_init_mode=flow.VoltageInitMode.DC_VALUES,
            component_mode=flow.ComponentMode.ALL_CONNECTED,
            use_reactive_limits=False,
            write_slack_bus=False,
            hvdc_ac_emulation=False,
            provider_parameters={"slackDistributionFailureBehavior": "LEAVE_ON_SLACK_BUS"},
        )
        with _without_java_warnings():
            results = flow.run_ac(self.network, options)
        solved = [it for it in results if it.status == flow.ComponentStatus.CONVERGED]
        return {slack.id for it in solved for slack in it.slack_bus_results}
