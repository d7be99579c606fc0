"""Keeps a mesh gateway's coverage current."""

import asyncio
from functools import partial

import numpy as np

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.gateway.api import Coverage
from quakemesh.gateway.coverage import CoverageMap
from quakemesh.gateway.sensor_survey import PROBE_INTERVAL_S, SensorSurvey
from quakemesh.member.endpoint import MeshEndpoint

# A round is sent in parts, so that it fills no relay.
_PART_COUNT = 20
_FIRST_ROUND_DURATION_S = 0.5


class CoverageMonitor:
    def __init__(self) -> None:
        self.coverage: Coverage | None = None
        self.sensor_count: int | None = None
        """The working sensors, counting at most a quorum in each area."""
        self.has_quorum = False
        """Whether the working sensors that are not quarantined can complete a quorum anywhere."""

    async def run(self, endpoint: MeshEndpoint) -> None:
        """The computations run in a thread, so that they hold up no alert."""
        node, survey = endpoint.node, SensorSurvey()
        roster, duration_s = None, _FIRST_ROUND_DURATION_S
        while True:
            if roster is not node.roster:
                roster, sensors = node.roster, None
                await run_in_daemon_thread(partial(survey.set_roster, roster, node.node_index))
                coverage_map = await run_in_daemon_thread(partial(CoverageMap, roster))
            for part in np.array_split(survey.start_round(), _PART_COUNT):
                endpoint.execute_effects(node.send_sensor_probes(part.tolist(), endpoint.read_clock()))
                await asyncio.sleep(duration_s / _PART_COUNT)
            survey.record_replies(node.silent_test.probed_nodes)
            node.silent_test.probed_nodes.clear()
            if sensors != (sensors := survey.get_working_sensors()):
                self.coverage = await run_in_daemon_thread(partial(coverage_map.compute_coverage, sensors))
                self.has_quorum = await run_in_daemon_thread(partial(coverage_map.has_quorum, sensors))
            self.sensor_count = sum(map(len, sensors.values()))
            duration_s = min(PROBE_INTERVAL_S, 2 * duration_s)
