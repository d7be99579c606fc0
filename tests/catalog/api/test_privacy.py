"""No route reveals a member's position, site, address or picks without a token, even one added later."""

import contextlib
import time

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from quakemesh.catalog.context import Catalog
from quakemesh.catalog.database import open_database
from quakemesh.catalog.operators import require_operator
from quakemesh.catalog.server import build_app
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME, SOLUTION, Network

PATH_VALUES = {
    "cursor": "0-0",
    "event_id": "e1",
    "node_index": 0,
    "magnitude": "all",
    "period": "day",
    "name": "catalog",
    "version": 1,
}
QUERY_PATHS = [
    f"/fdsnws/event/1/query?eventid=e1&{query}"
    for query in ("format=text", "format=geojson", "includeallorigins=true", "includearrivals=true")
]


async def test_no_public_response_holds_a_members_position_site_address_or_picks(tmp_path):
    network = Network(tmp_path)
    network.members = [replace(member, address=("127.9.9.9", 8460)) for member in network.members]
    network.write_roster()
    certificate = network.build_certificate("e1", solution=replace(SOLUTION, origin_time=time.time() - 5))
    network.ingest_records(certificate.alert.evidence, [certificate])
    stations = network.roster.stations
    private_texts = {"127.9.9.9", "site-", "node-0", '"sequence"', '"arrival_time"'}
    for value in (*stations.latitude, *stations.longitude):
        private_texts |= {f"{value:.4f}", f"{value:.6f}"[:-2]}
    routes = build_app(Catalog(network.config, network.roster, None)).router.routes()
    paths = [route.resource.canonical.format(**PATH_VALUES) for route in routes if route.method == "GET"]

    async def list_revealing_paths(token):
        bodies = {path: (await network.send_request(path, token=token))[1] for path in paths + QUERY_PATHS}
        return [path for path, body in bodies.items() if any(text.encode() in body for text in private_texts)]

    async with network.serve_catalog():
        assert await list_revealing_paths(None) == []
        assert "/console/nodes" in await list_revealing_paths(OPERATOR_TOKEN)


@pytest.mark.parametrize(
    ("peer_address", "headers", "is_accepted"),
    [
        ("127.0.0.1", {}, True),
        ("::ffff:192.168.1.2", {}, True),
        ("44.1.2.3", {"X-Forwarded-Proto": "https"}, False),
        ("127.0.0.1", {"X-Forwarded-Proto": "https"}, True),
        ("127.0.0.1", {"X-Forwarded-Proto": "http"}, False),
        ("127.0.0.1", {"Forwarded": "for=44.1.2.3;proto=https"}, True),
        ("127.0.0.1", {"Forwarded": "for=44.1.2.3;proto=http"}, False),
        ("44.1.2.3", {}, False),
        ("::ffff:44.1.2.3", {}, False),
    ],
)
async def test_token_is_refused_in_clear_text_from_the_internet(tmp_path, peer_address, headers, is_accepted):
    network = Network(tmp_path)
    with open_database(network.config) as database:
        app = build_app(Catalog(network.config, network.roster, database))
        headers = headers | {"Authorization": f"Bearer {OPERATOR_TOKEN}"}
        request = make_mocked_request("GET", "/v1/picks", headers, app=app).clone(remote=peer_address)
        with contextlib.nullcontext() if is_accepted else pytest.raises(web.HTTPForbidden):
            await require_operator(request)


async def test_public_expiry_time_does_not_reveal_the_first_arrival_time(tmp_path):
    network = Network(tmp_path)
    evidence = tuple(network.build_pick(node_index, ORIGIN_TIME + 1.537) for node_index in (0, 1, 4, 5))
    network.ingest_records(certificates=[network.build_certificate("e1", evidence=evidence)])
    async with network.serve_catalog():
        for token, expected_fraction in ((OPERATOR_TOKEN, ".537Z"), (None, ".500Z")):
            event = await network.fetch_json("/v1/events/e1", token)
            assert {record["expiry_time"][-5:] for record in (event, *event["versions"])} == {
                expected_fraction
            }
