"""The go-live report fails a network that cannot keep its promises."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.health import Health
from support.catalog.commands import run_catalog_command
from support.catalog.network import Network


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
        network.ingest_health([index], Health(is_late=index < late_count))
    if expected_text is None:
        run_catalog_command(network.config, "go-live-report", path, "--cells", 1)
    else:
        with pytest.raises(AssertionError, match="do not go live"):
            run_catalog_command(network.config, "go-live-report", path, "--cells", 1)
    assert (expected_text or "meets the requirements") in path.read_text()
