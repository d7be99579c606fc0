from msgspec.structs import replace

from quakemesh.catalog import client
from quakemesh.catalog.database import open_database
from quakemesh.catalog.pick_blocks import BLOCK_PICK_COUNT
from quakemesh.catalog.pick_store import insert_picks
from quakemesh.formats.picks_csv import read_picks
from quakemesh.formats.timestamps import format_time
from support.catalog.network import GRID_STATIONS, OPERATOR_TOKEN, ORIGIN_TIME, Network


async def test_picks_need_a_valid_token(sqlite_network):
    for path in ("/v1/picks", "/v1/picks.csv"):
        for token, expected_status in (
            (None, 401),
            ("é", 401),
            (OPERATOR_TOKEN[:-1], 401),
            (OPERATOR_TOKEN, 200),
        ):
            assert (await sqlite_network.send_request(path, token=token))[0] == expected_status


async def test_paging_and_filters(network, monkeypatch):
    monkeypatch.setattr(client, "_PAGE_SIZE", 2)
    picks = [network.build_pick(index // 3, ORIGIN_TIME + index) for index in range(6)]
    await network.upload_records(1, picks=picks[3:])
    await network.upload_records(0, picks=picks[:3])
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)
    assert await network.fetch_pick_keys(node_id="node-1") == network.get_pick_keys(picks[3:])
    interval = {"start_time": format_time(ORIGIN_TIME + 1), "end_time": format_time(ORIGIN_TIME + 5)}
    assert await network.fetch_pick_keys(**interval) == network.get_pick_keys(picks[1:5])


async def test_csv_export_is_a_picks_file_without_formulas(tmp_path):
    stations = [replace(GRID_STATIONS[0], node_id="=1+1,x"), *GRID_STATIONS[1:]]
    async with Network(tmp_path, stations).serve_catalog() as network:
        await network.upload_records(0, picks=[network.build_pick(0, ORIGIN_TIME + 0.125, 2**53 - 1)])
        _, body = await network.send_request("/v1/picks.csv", token=OPERATOR_TOKEN)
    assert body.splitlines()[1].startswith(b"\"'=1+1")
    (tmp_path / "picks.csv").write_bytes(body)
    (row,) = read_picks(tmp_path / "picks.csv")
    assert (row.node_id, row.sequence, row.arrival_time) == ("=1+1,x", 2**53 - 1, ORIGIN_TIME + 0.125)
    assert (row.peak_amplitude, row.quality) == (0.25, 0.9)


async def test_invalid_parameters_are_named(network):
    for path, expected_status, expected_text in (
        ("/v1/picks?limit=0", 400, b"limit"),
        (f"/v1/picks?after={10**30}", 400, b"after"),
        ("/v1/picks?start_time=yesterday", 400, b"start_time"),
        ("/v1/picks?node=node-1", 400, b"node"),
        ("/v1/picks?node_id=absent", 404, b"absent"),
        ("/v1/picks.csv?event_id=absent", 404, b"absent"),
        ("/v1/events/absent", 404, b"absent"),
        ("/v1/events/%00", 400, b"event_id"),
    ):
        status, body = await network.send_request(path, token=OPERATOR_TOKEN)
        assert status == expected_status and expected_text in body, path


async def test_time_filter_finds_backlog_that_was_stored_many_blocks_later(network, monkeypatch):
    monkeypatch.setattr(client, "_PAGE_SIZE", 2)
    early_picks = [network.build_pick(0, ORIGIN_TIME + 100 * index) for index in range(5)]
    later_pick = network.build_pick(1, ORIGIN_TIME + 3600)
    later_picks = [replace(later_pick, sequence=index) for index in range(3 * BLOCK_PICK_COUNT)]
    with open_database(network.config) as database:
        for picks in (early_picks[::2], later_picks, early_picks[1::2]):
            database.write(insert_picks, picks, 0)
    keys = await network.fetch_pick_keys(end_time=format_time(ORIGIN_TIME + 3600))
    assert keys == network.get_pick_keys(early_picks)
