import time

import msgspec
import pytest
from msgspec.structs import replace

from quakemesh.catalog import receipt_store
from quakemesh.member import receipt_intake
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.orders import sign_drill
from quakemesh.seismology.ground_motion import predict_shaking
from support.catalog.network import GRID_STATIONS, OPERATOR_TOKEN, SOLUTION, Network

AREA = (37.9, -122.1)


@pytest.fixture(autouse=True)
def shorten_batches(monkeypatch):
    monkeypatch.setattr(receipt_intake, "BATCH_INTERVAL_S", 0.0)


async def add_event(network, event_id="a", age_s=100, **fields):
    """Return its solution. The alert is issued 2 s after the origin."""
    solution = replace(SOLUTION, origin_time=time.time() // 1 - age_s, magnitude=6.0)
    certificate = network.build_certificate(event_id, solution=solution, **fields)
    await network.upload_records(4, certificates=(certificate,))
    return solution


def build_receipt(number, time, event_id="a", **fields):
    receipt = {"receipt_id": f"{number:016x}", "event_id": event_id, "time_ms": round(1000 * time)}
    return receipt | {"channel": "page", "outcome": "sounded", "weight": 1, "area": AREA} | fields


async def post_receipts(network, *receipts):
    status, body = await network.send_request("/v1/receipts", msgspec.json.encode(receipts))
    return msgspec.json.decode(body)["unknown_event_ids"] if status == 200 else (status, body.decode())


async def upload_siren_health(network, node_index, *receipts, intensity=4.0, uptime_s=1000):
    health = Health(
        uptime_s=uptime_s, activity=Activity(), siren_intensity=intensity, siren_receipts=receipts
    )
    await network.upload_records(node_index, health=health)


def get_area(report, center):
    return next(
        area["channels"] for area in report["areas"] if (area["latitude"], area["longitude"]) == center
    )


async def test_event_without_receipts_is_unknown_everywhere(sqlite_network):
    await add_event(sqlite_network)
    report = await sqlite_network.fetch_json("/v1/events/a/delivery")
    assert report["channels"] == get_area(report, AREA) == {"siren": None, "page": None, "push": None}


async def test_receipts_of_linked_ids_are_weighted_and_counted_once(network):
    solution = await add_event(network)
    await add_event(network, "b", status="merged", merged_into="a")
    s_time, alert_time = predict_shaking(solution, *AREA).s_arrival_time, solution.origin_time + 2
    receipts = [
        build_receipt(1, alert_time + 0.1, weight=85),
        build_receipt(2, s_time + 1, "b", weight=15),
        build_receipt(3, alert_time + 0.2, weight=7, outcome="silent"),
        build_receipt(4, 0, weight=3, outcome="missed", area=(38.0, -122.5)),
        build_receipt(5, alert_time + 0.3, channel="push", area=None),
    ]
    for _ in range(2):
        assert await post_receipts(network, *receipts, build_receipt(6, 0, "c")) == ["c"]
    report = await network.fetch_json("/v1/events/b/delivery")
    delay_s, warning_s = round(s_time + 1 - alert_time, 2), round(s_time - alert_time - 0.1, 2)
    assert report["channels"]["page"] == {
        "receipt_count": 4,
        "sounded_count": 100,
        "silent_count": 7,
        "missed_count": 3,
        "unknown_count": None,
        "timed_count": 100,
        "before_s_wave_count": 85,
        "delay_s": {"p50": 0.1, "p90": delay_s, "p99": delay_s},
        "warning_s": {"p50": warning_s, "p10": -1.0, "p1": -1.0},
    }
    assert (report["channels"]["push"]["delay_s"]["p50"], get_area(report, AREA)["push"]) == (0.3, None)
    assert [get_area(report, area)["page"]["missed_count"] for area in (AREA, (38.0, -122.5))] == [0, 3]


async def test_sirens_are_counted_by_outcome_and_a_lone_one_is_not_located(network):
    time_ms = round(1000 * (await add_event(network)).origin_time) + 2250
    sounded, missed = SirenReceipt("a", "sounded", time_ms), SirenReceipt("a", "missed", 0)
    for node_index, receipts in [
        *((1, [sounded]), (1, [missed])),  # It has lost its disk.
        *((2, [sounded]), (2, [replace(sounded, outcome="silent")])),
        *((5, [missed]), (6, []), (0, [sounded])),
    ]:
        await upload_siren_health(network, node_index, *receipts)
    await upload_siren_health(network, 7, intensity=10.0)
    await upload_siren_health(network, 9, missed, uptime_s=1)  # It has joined since.
    public, private = [
        await network.fetch_json("/v1/events/a/delivery", token) for token in (None, OPERATOR_TOKEN)
    ]
    totals = public["channels"]["siren"]
    assert [totals[f"{name}_count"] for name in ("sounded", "silent", "missed", "unknown")] == [2, 1, 1, 1]
    assert totals["delay_s"]["p99"] == 0.25
    assert get_area(public, AREA) == get_area(private, AREA) != dict.fromkeys(public["channels"])
    assert get_area(public, (37.9, -122.15))["siren"] is None
    assert get_area(private, (37.9, -122.15))["siren"]["sounded_count"] == 1


async def test_drill_of_one_site_expects_only_its_siren(sqlite_network):
    network, now = sqlite_network, time.time() - 100
    site_id, solution = network.roster.get_member(2).station.site_id, replace(SOLUTION, origin_time=now)
    drill = sign_drill(network.signing_key, network.roster.key_chain, "a", solution, now, [site_id])
    await network.upload_records(4, certificates=(drill,))
    for node_index in (1, 2, 5):
        await upload_siren_health(network, node_index, intensity=1.0)
    report = await network.fetch_json("/v1/events/a/delivery")
    assert report["channels"]["siren"]["unknown_count"] == 1


async def test_sirens_of_one_site_have_no_public_area_or_time(tmp_path):
    network = Network(
        tmp_path,
        [replace(item, site_id="school") if n in (1, 2, 5) else item for n, item in enumerate(GRID_STATIONS)],
    )
    async with network.serve_catalog():
        time_ms = round(1000 * (await add_event(network)).origin_time) + 2250
        for node_index in (1, 2, 5):
            await upload_siren_health(network, node_index, SirenReceipt("a", "sounded", time_ms))
        report = await network.fetch_json("/v1/events/a/delivery")
    totals = report["channels"]["siren"]
    assert (totals["sounded_count"], totals["delay_s"], totals["warning_s"]) == (3, None, None)
    assert not any(area["channels"]["siren"] for area in report["areas"])


async def test_receipts_are_bounded_for_each_event(sqlite_network, monkeypatch):
    monkeypatch.setattr(receipt_store, "EVENT_RECEIPT_COUNT_MAX", 3)
    await add_event(sqlite_network)
    await add_event(sqlite_network, "old", age_s=receipt_store.EVENT_AGE_S_MAX + 1)
    for first in (0, 2, 4):
        receipts = [build_receipt(first + n, 0, event_id) for n in (0, 1) for event_id in ("a", "old")]
        assert await post_receipts(sqlite_network, *receipts) == []
    reports = [await sqlite_network.fetch_json(f"/v1/events/{name}/delivery") for name in ("a", "old")]
    assert (reports[0]["channels"]["page"]["receipt_count"], reports[1]["channels"]["page"]) == (3, None)


@pytest.mark.parametrize("fields", [{"weight": 10**6}, {"channel": "siren"}, {"area": [91, 0]}])
async def test_invalid_receipt_is_refused_with_its_field(sqlite_network, fields):
    status, text = await post_receipts(sqlite_network, build_receipt(1, 0, **fields))
    assert status == 400 and next(iter(fields)) in text


async def test_siren_whose_time_is_withheld_is_not_counted_as_late(sqlite_network):
    network = sqlite_network
    time_ms = round(1000 * (await add_event(network)).origin_time) + 1000
    await upload_siren_health(network, 0, SirenReceipt("a", "sounded", time_ms))
    for token, expected_counts in ((None, (0, None)), (OPERATOR_TOKEN, (1, 1))):
        sirens = (await network.fetch_json("/v1/events/a/delivery", token))["channels"]["siren"]
        assert (sirens["timed_count"], sirens["before_s_wave_count"]) == expected_counts
