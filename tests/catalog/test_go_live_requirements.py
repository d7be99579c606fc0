"""The go-live report fails a network that cannot keep its promises."""

import re
from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from quakemesh.protocol.health import Health, SilentTestReport
from support.catalog.commands import run_catalog_command
from support.catalog.network import GRID_STATIONS, Network


@pytest.mark.parametrize(
    ("reachable_indexes", "late_count", "expected_text"),
    [
        ({0}, 5, None),
        ({11}, 0, "works as a relay"),
        (set(), 0, "works as a relay"),
        ({0}, 6, "6 of 11 sites"),
    ],
    ids=["met", "offline relay", "no relay", "late sites"],
)
def test_report_fails_without_a_relay_or_with_mostly_late_sites(
    tmp_path, reachable_indexes, late_count, expected_text
):
    network, path = Network(tmp_path), tmp_path / "report.html"
    network.members = [
        replace(item, is_reachable=index in reachable_indexes) for index, item in enumerate(network.members)
    ]
    network.write_roster()
    for index in range(11):
        network.ingest_health([index], Health(is_late=index < late_count, has_siren=True))
    if expected_text is None:
        run_catalog_command(network.config, "go-live-report", path, "--cells", 1)
    else:
        with pytest.raises(AssertionError, match="do not go live"):
            run_catalog_command(network.config, "go-live-report", path, "--cells", 1)
    assert (expected_text or "meets the requirements") in path.read_text()


SIREN = Health(has_siren=True)
NO_SENSOR = Health(sensor_state="absent", has_siren=True)


@pytest.mark.parametrize(
    ("spacing_degrees", "node_reports", "gateway_report", "expected_requirements"),
    [
        (0, [SIREN] * 11, None, []),
        (0, [Health()] * 11, Health(silent_test=SilentTestReport(0, None)), []),
        (0, [SIREN] * 2 + [NO_SENSOR] * 9, None, ["A quorum", "Alerts for most large quakes"]),
        (0.1, [SIREN] * 11, None, ["A quorum", "Alerts for most large quakes"]),
        (0, [Health(has_siren=True, noise_m_s2=20.0)] * 11, None, ["Alerts for most large quakes"]),
        (0, [Health()] * 11, None, ["A way to warn residents"]),
        (
            0,
            [Health(has_siren=True, siren_failure="exited with 1")] * 11,
            Health(silent_test=SilentTestReport(0, "no route")),
            ["A way to warn residents"],
        ),
    ],
    ids=["sirens", "gateway", "two sensors", "too far apart", "noisy", "no receiver", "failed receivers"],
)
def test_report_fails_a_network_that_cannot_warn(
    tmp_path, spacing_degrees, node_reports, gateway_report, expected_requirements
):
    stations = [
        replace(station, latitude=station.latitude + index * spacing_degrees)
        for index, station in enumerate(GRID_STATIONS)
    ]
    network, path = Network(tmp_path, stations), tmp_path / "report.html"
    network.members[11] = replace(network.members[11], is_gateway=True, address=("127.0.0.1", 1))
    network.write_roster()
    for index, health in enumerate([*node_reports, gateway_report]):
        if health is not None:
            network.ingest_health([index], health)
    with pytest.raises(AssertionError, match="do not go live") if expected_requirements else nullcontext():
        run_catalog_command(network.config, "go-live-report", path, "--cells", 1)
    requirements = path.read_text().partition("Alerts so far")[0]
    assert re.findall("<tr><td>(.*?)</td>", requirements) == expected_requirements
