import json

import aiohttp

from quakemesh.catalog.api import push_subscriptions
from support.catalog.network import OPERATOR_TOKEN, Network

GATEWAY_TOKEN = "gateway-token-for-tests"
PATH = "/v1/push-subscriptions"
IDS = [f"{index:032x}" for index in range(3)]


async def send_change(network, method, subscription_id, body=None, token=GATEWAY_TOKEN):
    url, headers = f"{network.url}{PATH}/{subscription_id}", {"Authorization": f"Bearer {token}"}
    async with aiohttp.request(method, url, data=body, headers=headers) as response:
        return response.status


async def test_subscriptions_are_stored_listed_deleted_and_bounded(tmp_path, database_url, monkeypatch):
    monkeypatch.setattr(push_subscriptions, "_PREFIX_ROW_COUNT_MAX", 2)
    network = Network(tmp_path, database_url=database_url, gateway_token=GATEWAY_TOKEN)
    async with network.serve_catalog():
        assert [await send_change(network, "PUT", item, "{}") for item in IDS] == [204, 204, 507]
        bodies = ("[1]", "\0", " " * 5000)
        assert [await send_change(network, "PUT", IDS[1], body) for body in bodies] == [204, 400, 413]
        assert await network.fetch_json(f"{PATH}?after={IDS[0]}", GATEWAY_TOKEN) == [[IDS[1], "[1]"]]
        assert [await send_change(network, "DELETE", item) for item in IDS[1:]] == [204, 204]
        assert await send_change(network, "DELETE", IDS[0], token=OPERATOR_TOKEN) == 401
        assert await network.fetch_json(PATH, GATEWAY_TOKEN) == [[IDS[0], "{}"]]
        _, changes = await network.fetch_json(f"{PATH}/changes/0-0", GATEWAY_TOKEN)
        assert changes == [[IDS[0], "{}"], *3 * [[IDS[1], None]]]
        assert (await network.send_request(f"{PATH}/changes/1-0", token=GATEWAY_TOKEN))[0] == 410
        assert (await network.send_request(f"{PATH}/changes/0-0"))[0] == 401
        assert (await network.send_request("/v1/picks", token=GATEWAY_TOKEN))[0] == 401


async def test_every_request_is_refused_without_a_configured_token(sqlite_network):
    assert (await sqlite_network.send_request(PATH))[0] == 401
    assert await send_change(sqlite_network, "PUT", IDS[0], "{}", token="") == 401


async def test_returned_copies_fill_the_table_but_replace_no_later_change(tmp_path, database_url):
    async def return_copies(time_ms, body):
        return await send_change(network, "PUT", f"copies/9-{time_ms:012x}{16 * 'a'}", body)

    network = Network(tmp_path, database_url=database_url, gateway_token=GATEWAY_TOKEN)
    async with network.serve_catalog():
        await send_change(network, "PUT", IDS[0], '"later"')
        for time_ms, data in ((1, "old"), (3, "new"), (2, "old")):
            assert await return_copies(time_ms, json.dumps([(item, f'"{data}"') for item in IDS[:2]])) == 204
        assert await network.fetch_json(PATH, GATEWAY_TOKEN) == [[IDS[0], '"later"'], [IDS[1], '"new"']]
        assert [await return_copies(4, body) for body in ("{", '[["id", "{}"]]')] == [400, 400]
