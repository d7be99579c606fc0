"""The feeds cannot mark an event of shadow mode, so the public does not get it there."""

import time

from msgspec.structs import replace

from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network

FDSN_PATH = "/fdsnws/event/1/query?format=geojson"


async def test_public_feeds_omit_events_of_shadow_mode(tmp_path):
    async def fetch_event_ids(path, token=None):
        return {feature["id"] for feature in (await network.fetch_json(path, token))["features"]}

    network = Network(tmp_path)
    certificates = [
        network.build_certificate(
            event_id,
            solution=replace(SOLUTION, origin_time=time.time() - age_s),
            alarm_area=b"",
            is_shadow=event_id == "shadow",
        )
        for event_id, age_s in (("shadow", 2000), ("live", 1000))
    ]
    network.ingest_records(certificates=tuple(certificates))
    async with network.serve_catalog():
        assert await fetch_event_ids("/v1/feeds/all_day.geojson") == {"live"}
        assert await fetch_event_ids(FDSN_PATH) == {"live"}
        assert (await network.send_request(f"{FDSN_PATH}&eventid=shadow"))[0] == 204
        assert await fetch_event_ids(FDSN_PATH, OPERATOR_TOKEN) == {"live", "shadow"}
