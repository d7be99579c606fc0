"""The console in Chromium, against a real catalog."""

import asyncio
import json
import time
import zipfile

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from quakemesh.catalog.database import open_database
from quakemesh.catalog.operators import add_operator, revoke_operator
from quakemesh.catalog.review.rejected_clusters import replace_rejected_clusters
from quakemesh.catalog.review.windows import WINDOW_S, Window
from quakemesh.catalog.schema import nodes
from quakemesh.formats.atomic_file import replace_file
from quakemesh.protocol.health import Health, SilentTestReport
from quakemesh.protocol.peak_reports import PeakState
from quakemesh.protocol.roster import build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from quakemesh.seismology.classification.decision_rule import Verdict
from quakemesh.seismology.detector import Rejection
from quakemesh.simulation.city import generate_city, generate_city_in_area
from support.catalog.network import GRID_STATIONS, OPERATOR_TOKEN, SOLUTION, Network
from support.waiting import wait_until
from tests.catalog.api.test_shaking import send_report

HAS_PIXELS_SCRIPT = """canvases => canvases.some(canvas =>
  canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.some(Boolean))"""


async def has_pixels(page, selector):
    return await page.locator(selector).evaluate_all(HAS_PIXELS_SCRIPT)


async def upload_current_event(network, event_id, **fields):
    solution = replace(SOLUTION, origin_time=time.time() - 2)
    certificate = network.build_certificate(event_id, solution=solution, **fields)
    await network.upload_records(0, certificates=(certificate,))


async def test_operator_follows_a_quake_from_the_live_map_to_its_page(page, sqlite_network):
    network, urls = sqlite_network, []
    page.on("request", lambda request: urls.append(request.url))
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await wait_until(lambda: has_pixels(page, ".leaflet-nodes-pane canvas"))
    assert OPERATOR_TOKEN not in page.url
    assert not await has_pixels(page, ".leaflet-picks-pane canvas")
    await expect(page.locator("#demo")).to_be_hidden()

    await network.upload_records(3, picks=(network.build_pick(3, time.time()),))
    await wait_until(lambda: has_pixels(page, ".leaflet-picks-pane canvas"))
    await upload_current_event(network, "first")
    await expect(page.locator("#banners")).to_contain_text("Alert: M 4.5")
    await expect(page.locator(".wavefront-P, .wavefront-S")).to_have_count(2)

    await page.locator(".event-row").click()
    await expect(page.locator("#chart-note")).to_contain_text("picks are from this event")
    assert await has_pixels(page, "#chart")
    await upload_current_event(network, "second", status="merged", merged_into="first")
    await expect(page.locator("#event-summary")).to_contain_text("Merged IDssecond")
    await expect(page.locator("#versions caption")).to_have_text(["first", "second"])
    assert not await has_pixels(page, ".leaflet-picks-pane canvas")
    await page.get_by_role("button", name="Observed shaking").click()
    assert await has_pixels(page, ".leaflet-picks-pane canvas")

    await page.go_back()
    await page.get_by_role("button", name="Offline").click()
    await expect(page.locator("#node-list")).to_contain_text("Showing 10 of 10")
    assert all(url.startswith(network.url) and OPERATOR_TOKEN not in url for url in urls)


async def test_open_event_page_shows_uploads_that_arrive_minutes_after_the_quake(page, sqlite_network):
    network, origin_time = sqlite_network, time.time() - 125
    certificate = network.build_certificate("first", solution=replace(SOLUTION, origin_time=origin_time))
    await network.upload_records(0, certificates=(certificate,))
    peaks = {}
    await page.route("**/arrivals", lambda route: route.fulfill(json={"arrivals": [], "peaks": peaks}))
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await page.locator(".event-row").click()
    await page.get_by_role("button", name="Observed shaking").click()
    assert not await has_pixels(page, ".leaflet-picks-pane canvas")
    peaks["3"] = 1.5
    await wait_until(lambda: has_pixels(page, ".leaflet-picks-pane canvas"))


async def test_node_without_a_complete_recording_is_not_shown_as_weak_shaking(page, sqlite_network):
    network = sqlite_network
    await network.upload_records(0, certificates=(network.build_certificate("first"),))
    arrival = {"node_index": 3, "distance_km": 1, "travel_time_s": 1, "peak_amplitude": 0.02}
    body = {"arrivals": [arrival | {"role": "associated"}], "peaks": {}}
    await page.route("**/arrivals", lambda route: route.fulfill(json=body))
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await page.locator(".event-row").click()
    await page.get_by_role("button", name="Observed shaking").click()
    script = """canvases => canvases.some(canvas => new Uint32Array(
        canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height).data.buffer
    ).includes(0xffada298))"""
    await wait_until(lambda: page.locator(".leaflet-picks-pane canvas").evaluate_all(script))
    await expect(page.locator("#legend")).to_contain_text("Peak unknown")


async def test_event_page_shows_a_moved_node_at_its_site_during_the_event(page, sqlite_network):
    network = sqlite_network
    await upload_current_event(network, "first")
    station = network.members[0].station
    network.members[0] = replace(network.members[0], station=replace(station, site_id="later-site"))
    await network.publish_roster()
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await page.locator(".event-row").click()
    await expect(page.locator("#event-summary")).to_contain_text(f"Quorum sites{station.site_id},")
    await expect(page.locator("#event-summary")).not_to_contain_text("later-site")


async def test_public_sees_a_labelled_drill_and_its_cancellation_but_no_nodes(page, sqlite_network):
    await page.goto(sqlite_network.url)
    await upload_current_event(sqlite_network, "drill", drill=True, evidence=())
    await expect(page.locator("#banners")).to_contain_text("Drill: M 4.5This is not an earthquake")
    await wait_until(lambda: has_pixels(page, ".leaflet-areas-pane canvas"))
    await expect(page.locator("#nodes")).to_be_hidden()

    await upload_current_event(sqlite_network, "drill", status="cancelled", drill=True, evidence=())
    await expect(page.locator("#events")).to_contain_text("Cancelled drill")
    assert await page.locator(".wavefront-S").count() == 0
    await page.goto(f"{sqlite_network.url}/#event=unknown")
    await expect(page.locator("#event-summary")).to_have_text("The catalog has no event unknown.")


async def test_node_details_follow_the_roster_and_show_markup_as_text(page, sqlite_network):
    network, site_id = sqlite_network, "<b>School</b> & Hall"
    await network.upload_records(5, health=Health(clock_offset_s=1.25))
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await expect(page.get_by_role("button", name="Bad clock")).to_have_text("Bad clock1")

    network.members[5] = replace(
        network.members[5], station=replace(network.members[5].station, site_id=site_id)
    )
    network.write_roster()
    await page.get_by_label("Find a node, site or gateway").fill("school")
    await page.get_by_role("button", name="node-5").click()

    for expected_text in (site_id, "1,250 ms", "Check that NTP is running"):
        await expect(page.locator(".leaflet-popup")).to_contain_text(expected_text)


async def test_open_popup_follows_a_recovery_and_is_in_view_on_a_phone(page, sqlite_network):
    await page.set_viewport_size({"width": 360, "height": 640})
    await upload_current_event(sqlite_network, "first")
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}")
    await page.get_by_role("button", name="Offline").click()
    await page.get_by_role("button", name="node-11").click()
    popup = page.locator(".leaflet-popup")
    await expect(popup).to_contain_text("Offline")
    await expect(popup).to_be_in_viewport(ratio=0.99)
    banners_bottom = await page.locator("#banners").evaluate("item => item.getBoundingClientRect().bottom")
    assert banners_bottom <= (await popup.bounding_box())["y"]
    await sqlite_network.upload_records(11, health=Health(release="9.9", siren_failure="exited with code 1"))
    for expected_text in ("Release9.9", "the siren command exited with code 1"):
        await expect(popup).to_contain_text(expected_text)
    await expect(popup).not_to_contain_text("Offline")


async def test_list_reaches_every_node_and_search_offers_to_clear_the_filter(page, tmp_path):
    network = Network(tmp_path, generate_city(70, "district", seed=1).stations)
    async with network.serve_catalog():
        await network.upload_records(0)
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await page.get_by_role("button", name="Offline").click()
        await page.get_by_role("button", name="Show more").click()
        await expect(page.locator("#node-list")).to_contain_text("Showing 69 of 69")
        await page.get_by_label("Find a node, site or gateway").fill(network.roster.get_node_id(0))
        await page.get_by_role("button", name="Clear the filter to find 1 other node").click()
        await expect(page.locator("#node-list")).to_contain_text("Showing 1 of 1")


@pytest.mark.parametrize(("offline_count", "expected_class"), [(1, "is-warning"), (20, "is-failed")])
async def test_readiness_tells_a_dropout_from_a_blackout(page, tmp_path, offline_count, expected_class):
    network = Network(tmp_path, generate_city_in_area(30, 400, seed=1).stations)
    async with network.serve_catalog():
        for node_index in range(offline_count, 30):
            await network.upload_records(node_index)
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await expect(page.get_by_text("Coverage lost in")).to_have_class(expected_class)


async def test_public_page_announces_shadow_mode_while_it_lasts(page, sqlite_network):
    network = sqlite_network
    await page.goto(network.url)
    for version, is_shadow_mode in ((2, True), (3, False)):
        epoch = network.roster.initial_epoch
        content = build_roster(
            network.signing_key, network.members, version, epoch, is_shadow_mode=is_shadow_mode
        )
        replace_file(network.config.roster_file, content, mode=0o600)
        await expect(page.locator("#shadow-notice")).to_be_visible(visible=is_shadow_mode)


async def test_sign_in_refuses_a_wrong_token_and_ends_when_the_token_is_revoked(page, sqlite_network):
    with open_database(sqlite_network.config) as database:
        token = database.write(add_operator, "night shift")
        await page.goto(sqlite_network.url)
        await page.get_by_role("button", name="Sign in").click()
        await page.get_by_label("Operator token").fill("wrong")
        await page.keyboard.press("Enter")
        await expect(page.locator("#sign-in-error")).to_contain_text("wrong or was revoked")
        await page.get_by_label("Operator token").fill(f" {token} ")
        await page.keyboard.press("Enter")
        await expect(page.locator("#nodes")).to_be_visible()

        database.write(revoke_operator, "night shift")
        await expect(page.locator("#sign-in-error")).to_contain_text("wrong or was revoked")
        assert not await has_pixels(page, ".leaflet-nodes-pane canvas")


async def test_token_is_not_sent_over_an_unencrypted_connection(page, sqlite_network):
    requests = []
    page.on("request", lambda request: requests.append(request))
    # Browsers count loopback as secure, and the tests use no other address.
    await page.add_init_script("Object.defineProperty(window, 'isSecureContext', { value: false })")
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}")
    await expect(page.locator("#public-note")).to_be_visible()
    await page.get_by_role("button", name="Sign in").click()
    await expect(page.locator("#sign-in-error")).to_contain_text("not encrypted")
    assert not any("authorization" in request.headers for request in requests)


async def test_page_reports_a_catalog_outage_and_recovers(page, tmp_path):
    network = Network(tmp_path)
    async with network.serve_catalog():
        await page.goto(network.url)
        await expect(page.locator("#summary")).to_have_text("0 of 12 nodes working")
    await expect(page.locator("#connection-error")).to_be_visible()
    async with network.serve_catalog():
        await network.upload_records(0)
        await expect(page.locator("#summary")).to_have_text("1 of 12 nodes working")
        await expect(page.locator("#connection-error")).to_be_hidden()


async def test_demo_bus_is_circled_and_only_its_own_picks_are_listed(page, sqlite_network):
    response = {"message": "A bus passes.", "bus": {"time": 100, "node_indexes": [0, 1, 2]}}
    picks = {"picks": [[0, 100.2], [1, 101.0], [2, 90.0], [3, 100.5]], "after": 4}
    await page.route("**/console/picks?*", lambda route: route.fulfill(json=picks))
    await page.route("**/demo/controls", lambda route: route.fulfill(json=[{"name": "bus", "label": "Bus"}]))
    await page.route("**/demo/controls/bus", lambda route: route.fulfill(json=response))
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}")
    async with page.expect_request("**/demo/controls/bus") as request_info:
        await page.get_by_role("button", name="Bus").click()
    request = await request_info.value
    assert (request.method, request.headers["authorization"]) == ("POST", f"Bearer {OPERATOR_TOKEN}")
    await expect(page.locator("#demo-message")).to_have_text("A bus passes.")
    await expect(page.locator(".demo-bus")).to_be_visible()
    await expect(page.locator("#demo-result")).to_contain_text(
        "2 of 3 nodes in the circle picked, at 2 sites.node-0 at 1970-01-01 00:01:40 UTCnode-1 at"
    )


async def test_operator_sees_partitions_quarantine_silent_tests_and_rejected_clusters(page, tmp_path):
    network, now = Network(tmp_path), time.time()
    network.members[9] = replace(network.members[9], is_quarantined=True)
    network.members[10:] = [replace(member, is_gateway=True) for member in network.members[10:]]
    network.write_roster()
    with open_database(network.config) as database:
        rejection = Rejection(now - 3600, 37.9, -122.1, 0.5, 7, Verdict.SLOW_FRONT)
        database.write(
            replace_rejected_clusters, Window(int(rejection.time // WINDOW_S), 0), [rejection], now
        )
    async with network.serve_catalog():
        for node_index, peer in enumerate((1, 0, 0, 0, 5, 4)):
            await network.upload_records(
                node_index, health=Health(is_committee_reachable=False, upstream_peers=(peer,))
            )
        for node_index, failure in ((10, None), (11, "no <b>node</b> answered")):
            await network.upload_records(
                node_index, health=Health(silent_test=SilentTestReport(round(now * 1000), failure))
            )
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        for expected_text in (
            "A partition of 4 nodes can alert by itself",
            "A partition of 2 nodes lacks a quorum",
            "node-10: silent test passed",
            "no <b>node</b> answered",
        ):
            await expect(page.locator("#readiness")).to_contain_text(expected_text)
        await page.get_by_role("button", name="Quarantined").click()
        await expect(page.locator("#node-list")).to_have_text("node-9site-9Showing 1 of 1.")
        await page.get_by_role("button", name="as with thunder").click()
        await expect(page.locator(".rejected-cluster")).to_be_visible()


async def test_only_an_operator_can_download_the_replay_files(page, sqlite_network):
    await upload_current_event(sqlite_network, "first")
    assert (await sqlite_network.send_request("/v1/events/first/replay.zip"))[0] == 401
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}&event=first")
    await expect(page.locator("#event-summary")).to_contain_text("Quorum sitessite-0, site-1, site-4, site-5")
    async with page.expect_download() as download_info:
        await page.get_by_role("button", name="Download the replay files").click()
    with zipfile.ZipFile(await (await download_info.value).path()) as archive:
        assert len(archive.read("picks.csv").splitlines()) == 5


async def test_readiness_is_never_green_without_a_way_to_warn_or_a_current_report(page, tmp_path):
    network = Network(tmp_path)
    async with network.serve_catalog():
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        for health, expected_text, expected_class in (
            (Health(), "no node reports a working siren", "is-failed"),
            (Health(has_siren=True), "only 12 sirens can warn", "is-warning"),
            (Health(has_siren=True, siren_failure="exited"), "12 of 12 sirens failed", "is-failed"),
        ):
            for node_index in range(12):
                await network.upload_records(node_index, health=health)
            await expect(page.get_by_text(expected_text)).to_have_class(expected_class)
        network.members[11] = replace(network.members[11], is_gateway=True)
        network.write_roster()
        await expect(page.get_by_text("node-11: no silent test")).to_have_class("is-failed")
        await expect(page.locator("#readiness .is-ok")).to_have_count(2)
    await expect(page.locator("#readiness .is-ok")).to_have_count(0)


async def test_refused_sign_in_gives_its_cause_and_leaves_the_public_page_usable(page, sqlite_network):
    await page.set_extra_http_headers({"X-Forwarded-Proto": "http"})
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}")
    await expect(page.locator("#sign-in-error")).to_contain_text("would expose the token")
    await expect(page.locator("#summary")).to_have_text("0 of 12 nodes working")
    await expect(page.locator("#connection-error")).to_be_hidden()


async def test_quake_of_shadow_mode_is_not_shown_as_a_warning_after_going_live(page, sqlite_network):
    network = sqlite_network
    await network.publish_roster(timeline=RosterTimeline(mode_change_times=(0, SOLUTION.origin_time + 60)))
    await network.upload_records(0, certificates=[network.build_certificate("first")])
    await page.goto(f"{network.url}/#event=first")
    await expect(page.locator("#event-summary")).to_contain_text("nobody was warned")
    await expect(page.locator("#map-note")).to_contain_text("would have given")
    await expect(page.locator("#event-panel")).not_to_contain_text("Alert")


async def test_open_popup_shows_a_revocation(page, sqlite_network):
    await page.goto(f"{sqlite_network.url}/#token={OPERATOR_TOKEN}")
    await page.get_by_role("button", name="Offline").click()
    await page.get_by_role("button", name="node-11").click()
    sqlite_network.members[11] = replace(sqlite_network.members[11], is_revoked=True)
    sqlite_network.write_roster()
    await expect(page.locator(".leaflet-popup")).to_contain_text("Revoked")


async def test_every_event_can_be_reached_with_or_without_the_drills(page, sqlite_network):
    def build_event(index):
        solution = replace(SOLUTION, origin_time=SOLUTION.origin_time + 600 * index)
        fields = {"drill": True, "evidence": ()} if index else {}
        return sqlite_network.build_certificate(f"e{index}", solution=solution, **fields)

    await sqlite_network.upload_records(0, certificates=list(map(build_event, range(25))))
    await page.goto(sqlite_network.url)
    rows, older = page.locator(".event-row"), page.get_by_role("button", name="Older")
    await expect(rows).to_have_count(20)
    await older.click()
    await expect(rows).to_have_count(5)
    await expect(rows.last).to_have_attribute("href", "#event=e0")
    await expect(older).to_be_disabled()
    await page.get_by_role("button", name="Newer").click()
    await expect(rows).to_have_count(20)
    await page.get_by_label("Drills").uncheck()
    await expect(rows).to_have_count(1)


async def test_banners_are_limited_to_the_strongest_alerts(page, sqlite_network):
    for index in range(6):
        solution = replace(SOLUTION, origin_time=time.time() - index, magnitude=3 + index / 2)
        fields = {"drill": True, "evidence": ()} if index == 5 else {}
        certificate = sqlite_network.build_certificate(f"e{index}", solution=solution, **fields)
        await sqlite_network.upload_records(0, certificates=[certificate])
    await page.goto(sqlite_network.url)
    await expect(page.locator(".banner")).to_contain_text(["M 5.0", "M 4.5", "M 4.0", "3 more events"])
    assert await page.locator(".banner").count() == 4


async def test_area_tooltip_stays_on_the_map_and_promises_nothing_without_a_gateway(page, sqlite_network):
    await page.set_viewport_size({"width": 360, "height": 640})
    await sqlite_network.upload_records(0, certificates=[sqlite_network.build_certificate("first")])
    await page.goto(f"{sqlite_network.url}/#event=first")
    await expect(page.locator("#event-details")).to_be_visible()
    frame, tooltip = await page.locator("#map").bounding_box(), page.locator(".leaflet-tooltip")
    for x_share, y_share in [(0.45, 0.4), (0.55, 0.6), (0.3, 0.3), (0.7, 0.7)]:
        await page.mouse.move(frame["x"] + x_share * frame["width"], frame["y"] + y_share * frame["height"])
        await asyncio.sleep(0.1)  # Leaflet throttles the pointer's events.
        await expect(tooltip).to_be_in_viewport(ratio=1)
        await expect(tooltip).to_contain_text("No gateway reported the alert")
    await page.get_by_role("button", name="Sirens' warning").click()
    await page.locator("#map").hover()
    await expect(tooltip).to_contain_text("s of warning")


async def test_lists_are_sorted_and_a_gateway_can_be_found(page, tmp_path):
    network = Network(tmp_path, GRID_STATIONS[::-1])
    network.members[9:] = [replace(member, is_gateway=True) for member in network.members[9:]]
    network.write_roster()
    async with network.serve_catalog():
        for index, is_reachable in ((9, True), (10, False), (11, True)):
            report = SilentTestReport(round(time.time() * 1000), None)
            await network.upload_records(
                index, health=Health(silent_test=report, is_committee_reachable=is_reachable)
            )
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await expect(page.locator("#readiness p", has_text="node-")).to_contain_text(
            ["node-1: cannot reach the committee", "node-0: silent test passed", "node-2: silent test passed"]
        )
        await page.get_by_role("button", name="Offline").click()
        await expect(page.locator("#node-list button")).to_contain_text(
            [f"node-{index}site" for index in range(3, 12)]
        )
        await page.get_by_role("button", name="Offline").click()
        await page.get_by_label("Find a node, site or gateway").fill("gateway")
        await page.get_by_role("button", name="node-1").click()
        await expect(page.locator(".leaflet-popup")).to_contain_text("Committeeunreachable")


@pytest.mark.parametrize(
    ("age_s", "health", "expected_text"),
    [(20, {}, "no report since"), (0, {"reachable_peer_count": 3}, "too few working sensors")],
)
async def test_gateway_fails_readiness_before_its_next_silent_test(
    page, tmp_path, age_s, health, expected_text
):
    network = Network(tmp_path)
    network.members[11] = replace(network.members[11], is_gateway=True)
    network.write_roster()
    network.ingest_health([11], Health(silent_test=SilentTestReport(0, None), **health))
    with open_database(network.config) as database:
        statement = nodes.update().values(contact_time_ms=round(1000 * (time.time() - age_s)))
        database.write(lambda connection: connection.execute(statement))
    async with network.serve_catalog():
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await expect(page.get_by_text("node-11: ")).to_be_visible()
        assert expected_text in await page.get_by_text("node-11: ").inner_text()
        await expect(page.get_by_text("node-11: ")).to_have_class("is-failed")


async def test_event_page_shows_the_delivery_as_unknown_until_receipts_arrive(page, sqlite_network):
    await upload_current_event(sqlite_network, "a")
    await page.goto(f"{sqlite_network.url}/#event=a")
    await expect(page.locator("#delivery")).to_contain_text("Unknown: no receipt has arrived")
    receipt = {
        "receipt_id": 16 * "0",
        "event_id": "a",
        "channel": "page",
        "outcome": "sounded",
        "weight": 120,
    }
    receipt |= {"time_ms": round(1000 * time.time()), "area": [37.9, -122.1]}
    assert (await sqlite_network.send_request("/v1/receipts", json.dumps([receipt])))[0] == 200
    cells = page.get_by_role("row", name="Sounded").get_by_role("cell")
    await expect(cells).to_have_text(["unknown", "≈ 120", "unknown"])
    await page.get_by_role("button", name="Pages, measured").click()
    await expect(page.locator("#legend")).to_contain_text("UnknownNone sounded")


async def test_operator_sees_the_facilities_and_silent_sites_and_downloads_the_map(page, tmp_path):
    (path := tmp_path / "facilities.csv").write_text(
        "name,latitude,longitude\n<b>School</b>,37.9,-122.1\nDam,,\n"
    )
    network = Network(tmp_path, facilities_file=path)
    network.solution = replace(SOLUTION, origin_time=time.time() - 40, magnitude=6.0)
    network.ingest_records(certificates=[network.build_certificate("a", solution=network.solution)])
    async with network.serve_catalog():
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await page.locator(".event-row").click()
        await expect(page.locator("#facilities")).to_contain_text("<b>School</b>≈")
        await expect(page.locator("#facilities")).to_contain_text("row 3: latitude is empty")
        await send_report(network, [(3, 0.5, 2, PeakState.OVERDUE)])
        await expect(page.locator("#silent-sites")).to_contain_text("site-3")
        await page.get_by_role("button", name="Measured intensity").click()
        await expect(page.locator("#legend")).to_contain_text("X Extreme")
        async with page.expect_download() as download:
            await page.get_by_role("button", name="GeoJSON").click()
        features = json.loads((await (await download.value).path()).read_text())["features"]
    assert {item["properties"]["kind"] for item in features} == {"area", "facility", "silent_site"}
